package accounts

import (
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// fill sets every field, so that one which a pack method leaves out shows up.
func fill(v reflect.Value, random *rand.Rand) {
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(random.Int64N(1<<32), 0).UTC()))
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			fill(field, random)
		}
	case v.Kind() == reflect.Array || v.Kind() == reflect.Slice:
		for i := range v.Len() {
			fill(v.Index(i), random)
		}
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random)
	case v.Kind() == reflect.String:
		v.SetString(strconv.Itoa(random.Int()))
	case v.Kind() == reflect.Bool:
		v.SetBool(random.IntN(2) == 0)
	case v.CanInt():
		v.SetInt(int64(random.Uint64()))
	default:
		v.SetUint(random.Uint64())
	}
}

func TestPackingKeepsEveryFieldAndNoticesWrongLengths(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for n := range 20 {
		var a, decoded account
		fill(reflect.ValueOf(&a).Elem(), random)
		a.Ban.Hosts = []string{"a.example", "b.example"}[:1+n%2]
		a.Earlier = []model.Trail{nil, {7, 1 << 20}}[n%2]
		a.LeftKeys = []model.Trail{nil, {9}, {3, 1 << 31}}[n%3]
		row := a.appendTo(nil)
		require.NoError(t, decoded.decode(row))
		require.Equal(t, a, decoded)
		require.Error(t, decoded.decode(append(row, 0)))
		for length := range row {
			require.Error(t, decoded.decode(row[:length]))
		}

		var sent, received model.Batch
		if n > 0 {
			sent.Claims = make(model.Claims, n)
		}
		fill(reflect.ValueOf(&sent).Elem(), random)
		require.NoError(t, codec.Unmarshal(codec.Marshal(&sent), &received))
		require.Equal(t, sent, received)
	}
	require.Error(t, new(model.Claims).UnmarshalBinary([]byte{0xff, 0xff, 0xff, 0xff, 0x7f}), "a count beyond the data")
}

func FuzzPackedAccountsKeepEveryField(f *testing.F) {
	for field := range reflect.TypeFor[model.Account]().NumField() {
		f.Add(uint64(1)<<field, []byte{1, 1})
	}
	f.Add(^uint64(0), []byte{0})
	f.Fuzz(func(t *testing.T, fields uint64, garbage []byte) {
		sent, received := make(model.Accounts, 3), model.Accounts{}
		for i, a := 0, reflect.ValueOf(&sent[1]).Elem(); i < a.NumField(); i++ {
			if fields&(1<<i) != 0 {
				fill(a.Field(i), rand.New(rand.NewPCG(fields, uint64(i))))
			}
		}
		require.NoError(t, codec.Unmarshal(codec.Marshal(&sent), &received))
		require.Equal(t, sent, received)
		require.NotPanics(t, func() { _ = received.UnmarshalBinary(garbage) })
	})
}
