package kept

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/memory"
)

// shelf has items by name.
type shelf map[string]*Item

func (s shelf) dropper(name string) func() {
	return func() {
		s[name].Close()
		delete(s, name)
	}
}

func (s shelf) add(b *Budget, name string, bytes int64) {
	s[name] = b.Add(s.dropper(name))
	s[name].Resize(bytes)
}

func TestWhatIsSpareOrUnusedGoesFirstAndWhatIsHeldStays(t *testing.T) {
	b, s := New(nil, 100), shelf{}
	for _, name := range []string{"held", "used", "unused"} {
		s.add(b, name, 30)
	}
	s["held"].Hold()
	s["used"].Use()
	require.EqualValues(t, 70, b.Room())

	_, ok := b.AddIfFree(11, nil)
	require.False(t, ok)
	s["spare"], ok = b.AddIfFree(10, s.dropper("spare"))
	require.True(t, ok)

	for _, step := range []struct {
		heldBytes int64
		goes      string
		used      int64
	}{{31, "spare", 91}, {41, "unused", 71}, {200, "used", 200}} {
		s["held"].Resize(step.heldBytes)
		b.Trim()
		require.NotContains(t, s, step.goes)
		require.Equal(t, step.used, b.Used())
	}
	require.EqualValues(t, -100, b.Room())
	s["held"].Release()
	b.Trim()
	require.Empty(t, s)
	require.EqualValues(t, 100, b.Room())
}

// The series limit goes by what is uncounted.
func TestItemsAreNotHeldAgainstSeriesAndGiveWayToThem(t *testing.T) {
	const total = 1 << 30
	process := memory.New(total)
	b, s := New(process, total/2), shelf{}
	for name := range 'z' - 'a' {
		s.add(b, string('a'+name), total/64)
	}
	process.Collected(b.Used() + 1000)
	uncounted, _ := process.Uncounted()
	require.EqualValues(t, 1000, uncounted)
	require.Len(t, s, 25)

	require.True(t, process.Pool("series", memory.Insistent()).TryAcquire(total/4*3))
	process.Collected(total/4*3 + b.Used())
	require.EqualValues(t, total/32, b.Used())
}

func TestAClosedItemKeepsNothingInMemory(t *testing.T) {
	index := new([1 << 10]byte)
	left := weak.Make(index)
	item := New(nil, 1<<20).Add(dropperOf(index))
	item.Close()
	runtime.GC()
	require.Nil(t, left.Value())
	runtime.KeepAlive(item)
}

func dropperOf(index *[1 << 10]byte) func() { return func() { clear(index[:]) } }
