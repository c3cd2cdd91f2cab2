package remotewrite

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

// connection has some bytes at once, and then one more for each pause, or none if that is 0.
type connection struct {
	sent  io.Reader
	pause time.Duration
	ended chan struct{}
	end   sync.Once
}

func (c *connection) Read(p []byte) (int, error) {
	if n, _ := c.sent.Read(p); n > 0 {
		return n, nil
	}
	var next <-chan time.Time
	if c.pause > 0 {
		next = time.After(c.pause)
	}
	select {
	case <-next:
		return 1, nil
	case <-c.ended:
		return 0, io.ErrClosedPipe
	}
}

func (c *connection) Interrupt() { c.end.Do(func() { close(c.ended) }) }

// incompressible returns a body of about so many KiB.
func incompressible(name string, kib int) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	points := make([]point, kib)
	for i := range points {
		text := make([]byte, 1000)
		for j := range text {
			text[j] = byte('!' + random.IntN(90))
		}
		points[i] = point{[]string{"__name__", name, "text", string(text)}, 1, 1.0}
	}
	return snappy.Encode(nil, encode(V1, points...))
}

func TestNoNumberOfStalledBodiesHoldsUpAWrite(t *testing.T) {
	type stall struct{ count, claimed, sent int }
	for name, stalls := range map[string][]stall{
		"one that fills the room, then a few": {{1, 4 << 20, 3 << 20}, {1, 2 << 20, 1000}, {4, 128 << 10, 1000}},
		"many that claim much":                {{300, 2 << 20, 1000}},
		"many that have sent much":            {{100, 4 << 20, 1 << 20}},
		"many small ones":                     {{1000, 100 << 10, 60 << 10}},
	} {
		for _, pause := range []time.Duration{0, 300 * time.Millisecond} {
			t.Run(fmt.Sprint(name, ", ", pause), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					r := smallRig(t)
					for _, s := range stalls {
						sent := append(binary.AppendUvarint(nil, uint64(s.claimed)), make([]byte, s.sent)...)
						for range s.count {
							c := &connection{sent: bytes.NewReader(sent), pause: pause, ended: make(chan struct{})}
							defer c.Interrupt()
							go func() { _, _ = r.Write(t.Context(), V1, c) }()
						}
						time.Sleep(300 * time.Millisecond)
					}
					for _, kib := range []int{1, 50, 1000} {
						began := time.Now()
						written, err := r.Write(t.Context(), V1, bytes.NewReader(incompressible("m", kib)))
						require.NoError(t, err)
						require.Equal(t, kib, written.Floats)
						require.Less(t, time.Since(began), 3*time.Second)
					}
				})
			})
		}
	}
}

// Together their bodies are several times the gateway's memory.
func TestSlowSendersAreAllServed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, errs := smallRig(t), make(chan error)
		const senders, pieces = 100, 20
		body := incompressible("m", 200)
		for range senders {
			go func() {
				_, err := r.Write(t.Context(), V1, &paced{body: body, began: time.Now(), piece: len(body)/pieces + 1})
				errs <- err
			}()
		}
		for range senders {
			require.NoError(t, <-errs)
		}
	})
}

// paced is a sender of one piece every 100 ms. What it has sent waits in the network's buffers.
type paced struct {
	body        []byte
	began       time.Time
	piece, read int
}

func (p *paced) Read(dst []byte) (int, error) {
	if p.read == len(p.body) {
		return 0, io.EOF
	}
	k := p.read / p.piece
	time.Sleep(time.Until(p.began.Add(time.Duration(k) * 100 * time.Millisecond)))
	n := copy(dst, p.body[p.read:min(len(p.body), (k+1)*p.piece)])
	p.read += n
	return n, nil
}

func (*paced) Interrupt() { panic("a sender that is sending was cut off") }

func TestAStalledBodyOverTheLimitHoldsUpNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := smallRig(t)
		c := &connection{sent: bytes.NewReader(append(binary.AppendUvarint(nil, 100<<20), 0xf4, 0xff, 0xff, 0, 0)), ended: make(chan struct{})}
		defer c.Interrupt()
		go func() { _, _ = r.Write(t.Context(), V1, c) }()
		time.Sleep(2 * time.Second)
		long := point{[]string{"__name__", "m", "text", string(bytes.Repeat([]byte("x"), 16<<10))}, 1, 1.0}
		var points []point
		for range 1100 {
			points = append(points, long)
		}
		_, err := r.send(V1, encode(V1, points...))
		require.ErrorContains(t, err, "stored all the same")
	})
}

func TestABodyMayTakeLongerThanTheShardsMay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, body := smallRig(t), incompressible("m", 40)
		r.Before = func(context.Context, string) error { time.Sleep(2 * time.Second); return nil }
		written, err := r.Write(t.Context(), V1, &paced{body: body, began: time.Now(), piece: len(body) / 400}) // for 40 s
		require.NoError(t, err)
		require.Equal(t, 40, written.Floats)
		time.Sleep(time.Minute) // for calls that the write did not need
	})
}
