package survey

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/check"
	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/world"
)

const (
	historyCase = "bulk history"
	viewersCase = "viewers of one dashboard"
	restartCase = "restart"
)

// data is the samples that a scene has written.
type data struct {
	world       *world.World
	feed        *feed.Feed
	origin, end int64
}

func (s *scene) read(ctx context.Context) error {
	d, err := s.load(ctx, s.size(s.Scale), s.History)
	if err != nil {
		return err
	}
	s.exportAll(ctx, d) // first, since federation gives only recent samples
	s.askAll(ctx, d, hourQuestions())
	s.lookUpAll(ctx, d)
	if s.wants(viewersCase) {
		r, err := s.view(ctx, d)
		s.record(viewersCase, r, err)
	}
	if s.wants(restartCase) {
		return s.restart(ctx, d)
	}
	return ctx.Err()
}

// day keeps the series and varies the history.
func (s *scene) day(ctx context.Context) error {
	d, err := s.load(ctx, s.Scale/20, time.Duration(s.size(float64(24*s.History))))
	if err != nil {
		return err
	}
	s.askAll(ctx, d, dayQuestions())
	return ctx.Err()
}

// load writes a history that ends now, ten minutes at a time.
func (s *scene) load(ctx context.Context, scale float64, history time.Duration) (*data, error) {
	w, err := world.New(world.Config{Seed: s.Seed, Scale: scale, Native: true})
	if err != nil {
		return nil, err
	}
	d := &data{world: w, end: time.Now().Truncate(time.Minute).UnixMilli()}
	d.origin = d.end - history.Milliseconds()
	d.feed = feed.New(feed.Config{World: w, Receiver: s.client, Origin: d.origin})
	r, err := s.measure(ctx, func() (err error) {
		for t := d.origin; t < d.end && err == nil; {
			t = min(d.end, t+10*60_000)
			err = d.feed.LoadUntil(ctx, t)
		}
		return err
	})
	s.record(historyCase, r, err)
	client.SleepUntil(ctx, time.Now().Add(s.Settle))
	return d, err
}

// fill gives values to the variables in a question.
func (d *data) fill(text string) string {
	svc := d.world.Services[0]
	source := svc.Sources[slices.IndexFunc(svc.Sources, func(s *world.Source) bool { return s.Lag == 0 })]
	pod := source.Labels(source.Generation(source.After(d.end - 60_000)))
	return strings.NewReplacer("$job", svc.Name, "$other", d.world.Services[1].Name, "$pod", pod.Get("pod"), "$node", pod.Get("node"),
		"$middle", strconv.FormatInt((d.origin+d.end)/2000, 10), "$range", fmt.Sprint((d.end-d.origin)/1000, "s")).Replace(text)
}

func (d *data) query(q question) client.Query {
	query := client.Query{Expr: d.fill(q.expr), End: d.end, Exact: true}
	if q.steps > 0 {
		query.Start = d.origin
		query.Step = max(1000, (d.end-d.origin)/q.steps/1000*1000)
		query.End -= (d.end - d.origin) % query.Step
	}
	return query
}

// median times a request five times, more often if that fits in 200 ms, and less if it takes over two seconds.
func median(request func() error) (Result, error) {
	var times []float64
	for first := time.Now(); time.Since(first) < 200*time.Millisecond || (len(times) < 5 && time.Since(first) < 2*time.Second); {
		began := time.Now()
		if err := request(); err != nil {
			return Result{}, err
		}
		times = append(times, time.Since(began).Seconds())
	}
	slices.Sort(times)
	return Result{Seconds: times[(len(times)-1)/2]}, nil
}

// askAll times the questions one by one, and checks the answers when all are in, so as not to disturb the timing.
func (s *scene) askAll(ctx context.Context, d *data, questions []question) {
	questions = slices.DeleteFunc(questions, func(q question) bool { return !s.wants(q.name) })
	results, records, errs := make([]Result, len(questions)), make([]check.Record, len(questions)), make([]error, len(questions))
	for i, q := range questions {
		results[i], errs[i] = median(func() (err error) {
			records[i], err = check.Ask(ctx, s.client, d.feed, d.query(q))
			return err
		})
	}
	var checks errgroup.Group
	checks.SetLimit(4) // a wide query takes the engine a gigabyte or more
	for i := range questions {
		if errs[i] == nil {
			checks.Go(func() error {
				errs[i] = s.check(ctx, d, records[i])
				return nil
			})
		}
	}
	_ = checks.Wait()
	for i, q := range questions {
		s.record(q.name, results[i], errs[i])
	}
}

func (s *scene) askAndCheck(ctx context.Context, d *data, q client.Query) error {
	record, err := check.Ask(ctx, s.client, d.feed, q)
	if err != nil {
		return err
	}
	return s.check(ctx, d, record)
}

func (s *scene) check(ctx context.Context, d *data, r check.Record) error {
	if s.Lenient {
		if !bytes.Contains(r.Answer.Body, []byte(`"metric"`)) {
			return fmt.Errorf("no series in the answer to %s", r.Query.Expr)
		}
		return nil
	}
	if strings.HasSuffix(r.Query.Expr, "]") {
		return d.checkSamples(ctx, r)
	}
	verdict, err := check.Checker{World: d.world, Origin: d.origin}.Check(ctx, r)
	if err == nil && verdict.Mismatch != "" {
		return fmt.Errorf("%w to %s: %s", errWrong, r.Query.Expr, verdict.Mismatch)
	}
	return err
}

// restart stops the system cleanly, and times its start until it has answered a wide query.
func (s *scene) restart(ctx context.Context, d *data) error {
	s.stop()
	began := time.Now()
	if err := s.start(ctx); err != nil {
		return err
	}
	record, err := check.Ask(ctx, s.client, d.feed, d.query(question{expr: `sum by (job) (rate(http_requests_total[5m]))`}))
	r := Result{Seconds: time.Since(began).Seconds()}
	if err == nil {
		err = s.check(ctx, d, record)
	}
	s.record(restartCase, r, err)
	return nil
}
