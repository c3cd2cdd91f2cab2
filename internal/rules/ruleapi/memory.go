package ruleapi

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/memory/outlet"
	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/ruleset"
)

const (
	// freeBytes is what a request may take without waiting for its turn.
	freeBytes = 64 << 10
	// memoryWait is how long a request waits for its turn.
	memoryWait = 30 * time.Second
	// A listed rule or alert takes itemBytes beside its texts. Encoding a list holds up to listCopies of all that.
	itemBytes, listCopies = 250, 4
)

// budget bounds the memory of all requests about rules.
type budget struct {
	bodies, parsing, lists *outlet.Pool
	maxParsing             int64 // of one file
}

func newBudget(process *memory.Budget, bytes int64) budget {
	pool := func(most int64) *outlet.Pool {
		return outlet.NewPool(process, "rule requests", memory.Limits{Most: most})
	}
	return budget{bodies: pool(bytes / 16), parsing: pool(bytes / 8), lists: pool(bytes / 8), maxParsing: bytes / 2}
}

// hold charges a pool until the client of ctx ends.
func hold(ctx context.Context, pool *outlet.Pool, size int64) error {
	if size <= freeBytes {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, memoryWait)
	defer cancel()
	if pool.Hold(ctx, outlet.Of(ctx), &size, size) != nil {
		return fault.Refused("other requests about rules have taken this gateway's memory; try again")
	}
	return nil
}

// withBody passes a request's body to a function that parses it. It leaves the error of a file's limit to the parser.
func (b budget) withBody(w http.ResponseWriter, r *http.Request, parse func([]byte) error) error {
	reading, sender := outlet.Begin(r.Context(), func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) })
	defer sender.End()
	content, err := b.readBody(reading, r)
	if err != nil {
		return err
	}
	if len(content) == 0 { // A request that has lost its body must not delete a namespace.
		return fault.Invalid("the request has no body")
	}
	if len(content) > ruleset.MaxFileBytes {
		return parse(content)
	}
	size := ruleset.ParseMemory(content)
	if size > b.maxParsing {
		return fault.Invalid("parsing the file would take %d MiB, and this gateway allows %d MiB; split the file, or raise --memory", size>>20, b.maxParsing>>20)
	}
	parsing, parser := outlet.Begin(r.Context(), func() {})
	defer parser.End()
	if err := hold(parsing, b.parsing, size); err != nil {
		return err
	}
	return parse(content)
}

func (b budget) readBody(ctx context.Context, r *http.Request) ([]byte, error) {
	size := r.ContentLength
	if size < 0 || size > ruleset.MaxFileBytes {
		size = ruleset.MaxFileBytes
	}
	var content bytes.Buffer
	for content.Len() <= ruleset.MaxFileBytes {
		var n int64
		var err error
		outlet.Of(ctx).Write(func() { n, err = content.ReadFrom(io.LimitReader(r.Body, freeBytes)) })
		if err != nil {
			return nil, fault.Refused("reading the request: %w", err)
		}
		if n < freeBytes {
			break
		}
		if content.Len() == freeBytes {
			if err := hold(ctx, b.bodies, size); err != nil {
				return nil, err
			}
			content.Grow(int(size))
		}
	}
	return content.Bytes(), nil
}

func listedGroupBytes(groups ...ruleset.GroupSpec) (size int64) {
	for _, g := range groups {
		size += listedRuleBytes(ruleset.RuleSpec{Record: g.Name, Labels: g.Labels})
		for _, r := range g.Rules {
			size += listedRuleBytes(r)
		}
	}
	return size
}

func listedRuleBytes(r ruleset.RuleSpec) int64 {
	size := itemBytes + len(r.Record) + len(r.Alert) + len(r.Expr)
	for _, texts := range []map[string]string{r.Labels, r.Annotations} {
		for name, text := range texts {
			size += len(name) + len(text)
		}
	}
	return int64(size * listCopies)
}

func listedAlertBytes(alerts []alert.Alert) (size int64) {
	for _, a := range alerts {
		size += int64(itemBytes+a.Labels.ByteSize()+a.Annotations.ByteSize()) * listCopies
	}
	return size
}
