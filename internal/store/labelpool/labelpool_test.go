package labelpool

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/wire"
)

func TestEverySetComesBack(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	text := func() string { return strings.Repeat("é", r.IntN(2)*r.IntN(200)) + fmt.Sprint(r.IntN(30)) }
	var p Pool
	want := map[Ref]labels.Labels{}
	for range 3000 {
		set := map[string]string{}
		for range r.IntN(1 + r.IntN(200)) {
			set[text()] = text()
		}
		lset := labels.FromMap(set)
		first := p.Add(wire.AppendLabels(nil, lset))
		want[first] = lset
		for range r.IntN(4) {
			b := labels.NewBuilder(lset)
			sameNames := r.IntN(3) > 0
			lset.Range(func(l labels.Label) { b.Set(l.Name, []string{l.Value, text()}[r.IntN(2)]) })
			if !sameNames {
				b.Del(text()).Set("other", "x")
			}
			encoded := wire.AppendLabels(nil, b.Labels())
			ref, shared := p.AddLike(encoded, first.Base)
			require.Equal(t, sameNames, shared)
			if !shared {
				ref = p.Add(encoded)
			}
			require.True(t, p.Equal(ref, encoded))
			require.Equal(t, labels.Equal(lset, b.Labels()), p.Equal(first, encoded))
			want[ref] = b.Labels()
		}
	}
	var (
		restored Pool
		original = p.Text
	)
	var (
		stored  Stored
		earlier Saved
		saved   = map[Ref]Ref{}
	)
	for _, oneIn := range []uint32{7, 3, 1} { // Each turn finds some sets saved already.
		saver := NewSaver(p.Text, earlier)
		for ref := range want {
			if (ref.Base+ref.Variant)%oneIn == 0 {
				saved[ref] = saver.Save(ref)
			}
		}
		earlier = saver.Saved()
		stored.Pairs = append(stored.Pairs, saver.Added.Pairs...)
		stored.Sets = append(stored.Sets, saver.Added.Sets...)
	}
	again := NewSaver(p.Text, earlier)
	for ref := range want {
		require.Equal(t, saved[ref], again.Save(ref))
	}
	require.Empty(t, again.Added.Sets)
	restorer := restored.Restore(stored)
	sameDictionary, otherDictionary := p, p
	toSame, toOther := p.Renewal(p.dictionary), p.Renewal(NewDictionary())
	inSame, inOther := map[Ref]Ref{}, map[Ref]Ref{}
	for ref := range want {
		inSame[ref] = toSame.Copy(&p.Text, ref)
		inOther[ref] = Ref{toOther.Base(&p.Text, ref.Base), toOther.Variant(&p.Text, ref.Variant)}
	}
	toSame.Finish(&sameDictionary, len(want))
	toOther.Finish(&otherDictionary, len(want))
	for ref, lset := range want {
		back, whole := restorer.Copy(saved[ref])
		require.True(t, whole)
		require.Equal(t, wire.AppendLabels(nil, lset), restored.Append(nil, back))
		copies := map[*Text]Ref{&original: ref, &restored.Text: back, &sameDictionary.Text: inSame[ref], &otherDictionary.Text: inOther[ref]}
		name := text()
		for in, ref := range copies {
			require.True(t, labels.Equal(lset, in.Labels(ref)))
			require.Equal(t, lset.Get(name), in.Get(ref, name))
		}
	}
}

func encode(pairs ...string) []byte { return wire.AppendLabels(nil, labels.FromStrings(pairs...)) }

func TestSeriesShareTheirPairs(t *testing.T) {
	var p Pool
	for i := range 10_000 {
		p.Add(encode("__name__", "http_requests_total", "code", fmt.Sprint(i%10), "pod", fmt.Sprint("a-long-name-", i/10)))
	}
	require.Less(t, p.Bytes(), 10*10_000)
}

func TestSiblingsTakeNoRoom(t *testing.T) {
	var p Pool
	addPod := func(pod string, codes int) (size int) {
		size = -p.brought - len(p.Sets)
		first := p.Add(encode("code", "0", "pod", pod))
		for code := 1; code < codes; code++ {
			p.AddLike(encode("code", fmt.Sprint(code), "pod", pod), first.Base)
		}
		return size + p.brought + len(p.Sets)
	}
	addPod("a", 100)
	require.Equal(t, addPod("b", 1), addPod("c", 100))
}

func TestPoolsThatAddAtOnceStoreEachPairOnce(t *testing.T) {
	const pods = 5000
	pod := func(i int) []byte { return encode("pod", fmt.Sprint(i, strings.Repeat("x", i%100+i/4990*chunkBytes))) }
	var alone Pool
	for i := range pods {
		alone.Add(pod(i))
	}
	d := NewDictionary()
	var adding sync.WaitGroup
	for seed := range uint64(4) {
		adding.Go(func() {
			p := New(d)
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(pods) {
				assert.Equal(t, pod(i), p.Append(nil, p.Add(pod(i))))
			}
		})
	}
	adding.Wait()
	require.Equal(t, alone.dictionary.size.Load(), d.size.Load())
}

func TestADictionaryIsReplacedOnlyWhenMuchOfItIsUnused(t *testing.T) {
	var ds Dictionaries
	p := New(ds.Current())
	var refs []Ref
	for i := range 30_000 {
		refs = append(refs, p.Add(encode("id", fmt.Sprint(i))))
	}
	keep := func(n int) (replaced bool) {
		refs = refs[len(refs)-n:]
		p.SetLive(n)
		runtime.GC() // It frees the Dictionary before.
		d := ds.Current()
		replaced = !p.Uses(d)
		r := p.Renewal(d)
		for i := range refs {
			refs[i] = r.Copy(&p.Text, refs[i])
		}
		r.Finish(&p, n)
		return replaced
	}
	require.False(t, keep(30_000), "growth leaves nothing unused")
	require.False(t, keep(25_000))
	require.True(t, keep(15_000), "a third have gone")

	long := p.Add(encode("id", strings.Repeat("x", 1<<20)))
	require.NotZero(t, long)
	require.True(t, keep(15_000), "one that had most of the bytes has gone")
	require.Less(t, p.Bytes(), 500_000)
}

func TestNoThirdDictionaryBeginsWhileTheFirstIsRead(t *testing.T) {
	var ds Dictionaries
	p := New(ds.Current())
	churn := func() (retired Text) {
		for i := range 30_000 {
			p.Add(encode("id", fmt.Sprint(i)))
		}
		p.SetLive(0)
		return p.Text
	}
	retired := churn()
	require.False(t, p.Uses(ds.Current()))
	p.Renewal(ds.Current()).Finish(&p, 0)
	churn()
	runtime.GC()
	require.True(t, p.Uses(ds.Current()))
	runtime.KeepAlive(retired)
	runtime.GC()
	require.False(t, p.Uses(ds.Current()))
}

func FuzzRestore(f *testing.F) {
	var (
		p      Pool
		stored Stored
	)
	ref, _ := p.AddLike(encode("a", "1", "b", "3"), p.Add(encode("a", "1", "b", "2")).Base)
	saver := NewSaver(p.Text, Saved{})
	ref = saver.Save(ref)
	stored = saver.Added
	f.Add(stored.Pairs, stored.Sets, ref.Base, ref.Variant)
	f.Add(stored.Pairs, stored.Sets, ref.Variant-1, ref.Variant)
	f.Add(stored.Pairs, stored.Sets, ref.Base, ref.Base+1)
	f.Add(stored.Pairs[:5], stored.Sets, ref.Base, ref.Variant)
	f.Fuzz(func(t *testing.T, pairs, sets []byte, base, variant uint32) {
		var p Pool
		if ref, whole := p.Restore(Stored{pairs, sets}).Copy(Ref{base, variant}); whole {
			require.True(t, p.Equal(ref, p.Append(nil, ref)))
			p.Labels(ref)
		}
	})
}
