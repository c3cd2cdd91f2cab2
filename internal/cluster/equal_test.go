package cluster

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

// changeEach gives each field within v another value in turn, calls check, and restores the field.
func changeEach(t *testing.T, path string, v reflect.Value, check func(path string)) {
	was := reflect.New(v.Type()).Elem()
	was.Set(v)
	defer v.Set(was)
	switch {
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			changeEach(t, path+"."+v.Type().Field(i).Name, v.Field(i), check)
		}
		return
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			changeEach(t, path+"[]", v.Index(i), check)
		}
		v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case v.Kind() == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
	case v.Kind() == reflect.String:
		v.SetString(v.String() + "x")
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.CanInt():
		v.SetInt(v.Int() + 1)
	case v.CanUint():
		v.SetUint(v.Uint() + 1)
	default:
		t.Fatalf("%s is a %s", path, v.Kind())
	}
	check(path)
}

func TestEqualSeesEveryField(t *testing.T) {
	build := func() *Map {
		shard := Shard{Replicas: []ID{"a", "b"}, View: View{InSync: []ID{"a"}, Tokens: []uint64{7}}, Division: &Division{Number: 1}}
		return &Map{Members: map[ID]Member{"a": {ID: "a"}}, Shards: []Shard{{}, shard}}
	}
	a, b := build(), build()
	changeEach(t, "Map", reflect.ValueOf(b).Elem(), func(path string) {
		require.False(t, a.Equal(b), path)
		require.False(t, b.Equal(a), path)
	})
	require.True(t, a.Equal(b))
	require.True(t, a.Equal(a.Clone()))
	require.False(t, a.Equal(nil))
}
