package planned_test

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/codec/planned"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

type inner struct{ Promoted, Twice int8 }

// odd has shapes that no message has yet.
type odd struct {
	inner
	Renamed  uint16 `cbor:"a"`
	ByJSON   int32  `json:"b,omitempty"`
	Next     *odd   `cbor:",omitempty"`
	Deep     **int
	Fraction float64
	Digest   [3]byte
	Counts   map[string]int `cbor:",omitempty"`
	Hiding   struct {
		inner
		Twice string
	}
	Numbered struct {
		A int `cbor:"1,keyasint"`
	}
	Empty struct {
		Inner struct{} `cbor:",omitempty"`
	}
}

var messages = []any{
	odd{}, control.Heartbeat{}, control.HeartbeatReply{}, control.OrderReply{}, control.ClusterStatus{}, control.Task{}, []control.StoredIdentity{}, []string{},
	model.Batch{}, model.Receipt{}, []model.HostReport{}, []model.Host{}, []core.Envelope{}, extent.AppendRequest{}, extent.ReadReply{}, extent.ReadRequest{},
}

// fill leaves about a third of a value zero.
func fill(v reflect.Value, random *rand.Rand, depth int) {
	if v.Kind() != reflect.Struct && (!v.CanSet() || depth > 7 || random.IntN(3) == 0) {
		return
	}
	number := random.Uint64() >> random.IntN(64)
	switch length := random.IntN(4); {
	case v.Type() == reflect.TypeFor[time.Time]():
		if v.CanSet() && length > 0 {
			v.Set(reflect.ValueOf(time.Unix(0, int64(number)).In(time.FixedZone("", 1800*(length-1)))))
		}
	case v.CanInt():
		v.SetInt(int64(number) * int64(length-2))
	case v.CanUint():
		v.SetUint(number)
	case v.CanFloat():
		v.SetFloat(random.Float64())
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("a text of over twenty-three bytes, \xff"[:length*12])
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random, depth+1)
	case v.Kind() == reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		if v.Set(reflect.MakeMap(v.Type())); length > 0 {
			fill(value, random, depth+1)
			v.SetMapIndex(key, value)
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), length, length))
		fallthrough
	case v.Kind() == reflect.Array:
		for _, item := range v.Seq2() {
			fill(item, random, depth+1)
		}
	case v.Kind() == reflect.Struct:
		for _, f := range v.Fields() {
			fill(f, random, depth+1)
		}
	}
}

func requireSameReading(t *testing.T, data []byte, like any) {
	ours, theirs := reflect.New(reflect.TypeOf(like)).Interface(), reflect.New(reflect.TypeOf(like)).Interface()
	ourErr, theirErr := codec.UnmarshalMessage(data, ours), codec.Unmarshal(data, theirs)
	require.Equal(t, theirErr == nil, ourErr == nil, "%T from %x: %v, %v", like, data, ourErr, theirErr)
	if theirErr == nil && !reflect.DeepEqual(ours, theirs) {
		require.Equal(t, codec.Marshal(theirs), codec.Marshal(ours), "%T from %x", like, data) // a NaN equals nothing
		require.Contains(t, string(codec.Marshal(theirs)), "\xf9\x7e\x00", "%T from %x", like, data)
	}
}

func TestItWritesAndReadsAsTheLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, like := range messages {
		for range 60 {
			message := reflect.New(reflect.TypeOf(like))
			fill(message.Elem(), random, 0)
			data := codec.AppendMessage(nil, message.Interface())
			require.Equal(t, codec.Marshal(message.Interface()), data, "%T", like)
			requireSameReading(t, data, like)
			requireSameReading(t, data[:random.IntN(len(data))], like)
			for range 10 {
				mangled := append([]byte(nil), data...)
				mangled[random.IntN(len(data))] = byte(random.Uint32())
				requireSameReading(t, mangled, like)
			}
		}
	}
}

func FuzzItReadsAsTheLibraryDoes(f *testing.F) {
	random := rand.New(rand.NewPCG(2, 2))
	for i, like := range messages {
		message := reflect.New(reflect.TypeOf(like))
		fill(message.Elem(), random, 0)
		f.Add(uint8(i), codec.Marshal(message.Interface()))
	}
	f.Fuzz(func(t *testing.T, i uint8, data []byte) { requireSameReading(t, data, messages[int(i)%len(messages)]) })
}

// One field with an option that only the library knows would send its whole struct there.
func TestEachBeatsMessagesHavePlans(t *testing.T) {
	for _, message := range []any{control.Heartbeat{}, control.HeartbeatReply{}, model.Batch{}, model.Receipt{}, core.Envelope{}, extent.AppendRequest{}} {
		for _, left := range planned.LeftToLibrary(message) {
			assert.Regexp(t, `^map\[`, left, "in %T", message)
		}
	}
}
