package api

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"harborline.example/tidemark/internal/api/intake"
	"harborline.example/tidemark/internal/api/pointzip"
	"harborline.example/tidemark/internal/api/promjson"
	"harborline.example/tidemark/internal/memory/outlet"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/read/shared/fan"
)

const (
	// spillBytes is the size of the parts in which a reply is sent. A part stays
	// in the processor's cache, and the client reads one while we write the next.
	spillBytes = 128 << 10
	// zipBytes is the size from which a reply is compressed, if the client accepts
	// that. A smaller one fits one packet as it is.
	zipBytes = 1200
	// bufferedBytes fit in the buffer of net/http, beside the headers.
	bufferedBytes = 3 << 10
	// partTimeout is how long a client may take over one part.
	partTimeout = 20 * time.Second
)

// reply is the body of a successful read. Its methods ignore the errors of the
// connection, since nobody is left to tell.
type reply struct {
	promjson.Encoder
	zipper  *pointzip.Zipper
	general *gzip.Writer // for names and prose, which zipper would hardly shrink; made when first needed
	zipped  bytes.Buffer
	stream  pointzip.Stream

	server     *Server
	w          http.ResponseWriter
	conn       *intake.Conn // nil unless the reply has it to itself
	client     *outlet.Client
	until      time.Time // when the last part must have been sent
	zip, begun bool
	failed     bool          // the client has gone
	points     bool          // it is the result of a query
	work       *fan.Serial   // if set, a long reply takes turns with large queries
	watch      *timing.Watch // if set, it is reported with the first part
}

func newReply() any {
	p := &reply{zipper: pointzip.New()}
	p.SpillAt, p.Spill = spillBytes, func(part []byte) { p.send(part, false) }
	return p
}

// succeed starts a reply, up to the value of its data member. The caller must
// call end.
func (s *Server) succeed(w http.ResponseWriter, r *http.Request) *reply {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Vary", "Accept-Encoding")
	p := s.replies.Get().(*reply)
	p.server = s
	p.w = w
	if r.ProtoMajor == 1 {
		p.conn = intake.From(r.Context())
	}
	p.Buf = p.Buf[:0]
	p.client, p.until = outlet.Of(r.Context()), time.Now().Add(2*maxTimeout)
	p.zip = acceptsGzip(r.Header.Get("Accept-Encoding"))
	p.begun = false
	p.points = false
	p.work = nil
	p.stream = pointzip.Stream{}
	p.failed = false
	p.zipper.Reset()
	p.Raw(`{"status":"success","data":`)
	return p
}

func (p *reply) send(part []byte, last bool) {
	whole := last && !p.begun
	p.zip = p.zip && (!whole || len(part) >= zipBytes)
	if p.zip {
		part = p.compress(part, last)
		p.w.Header().Set("Content-Encoding", "gzip")
	}
	if whole {
		p.w.Header().Set("Content-Length", strconv.Itoa(len(part)))
	}
	p.write(part, last)
}

func (p *reply) write(part []byte, last bool) {
	if p.watch != nil {
		p.watch.Lap(timing.Encode)
		p.w.Header().Set("Server-Timing", new(p.watch.Breakdown()).Header())
	}
	p.work.Rest()
	if !p.failed && (p.begun || len(part) >= spillBytes/4) { // The kernel takes a small reply at once.
		_ = http.NewResponseController(p.w).SetWriteDeadline(time.Now().Add(min(partTimeout, time.Until(p.until))))
	}
	p.begun = true
	p.watch = nil
	p.client.Write(func() { p.failed = p.writeAtOnce(part) != nil })
	if !last {
		p.work.Work()
	}
}

// writeAtOnce sends a part in one system call if it can. A short one goes with the end of the request.
func (p *reply) writeAtOnce(part []byte) error {
	if p.conn == nil || len(part) < bufferedBytes {
		_, err := p.w.Write(part)
		return err
	}
	return p.conn.Together(func() error {
		if _, err := p.w.Write(part); err != nil {
			return err
		}
		return http.NewResponseController(p.w).Flush()
	})
}

func (p *reply) compress(part []byte, last bool) []byte {
	p.zipped.Reset()
	if p.points {
		p.zipped.Grow(2*len(part) + 512)
		p.stream.Add(part)
		out := p.zipper.Append(p.stream.Begin(p.zipped.AvailableBuffer()), part)
		if last {
			out = p.stream.End(out)
		}
		return out
	}
	if !p.begun {
		if p.general == nil {
			p.general, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
		}
		p.general.Reset(&p.zipped)
	}
	_, _ = p.general.Write(part)
	if last {
		_ = p.general.Close()
	}
	return p.zipped.Bytes()
}

// notes adds a member such as warnings, unless it would be empty.
func (p *reply) notes(name string, list []string) {
	if len(list) > 0 {
		p.Raw(`,"` + name + `":`)
		p.Strings(list)
	}
}

func (p *reply) end() {
	p.Raw("}")
	p.send(p.Buf, true)
	p.w = nil
	p.conn = nil
	p.client = nil
	p.server.replies.Put(p)
}

func (s *Server) sendData(w http.ResponseWriter, r *http.Request, data any) error {
	body, err := json.Marshal(data)
	if err != nil {
		return err
	}
	p := s.succeed(w, r)
	p.Buf = append(p.Buf, body...)
	p.end()
	return nil
}

func acceptsGzip(header string) bool {
	for offer := range strings.SplitSeq(header, ",") {
		if coding, weight, _ := strings.Cut(offer, ";"); strings.EqualFold(strings.TrimSpace(coding), "gzip") {
			q, err := strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(weight), "q="), 64)
			return err != nil || q > 0
		}
	}
	return false
}
