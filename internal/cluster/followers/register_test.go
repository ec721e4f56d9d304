package followers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
)

var began = time.Unix(1e9, 0)

func report(key string, id, erased uint64, age time.Duration) []control.Follower {
	return []control.Follower{{Keys: []string{key}, ID: id, Erased: erased, Age: age}}
}

func TestAFollowerIsListedForItsLeaseByItsNewestReport(t *testing.T) {
	r := NewRegister(began)
	require.NoError(t, r.Note(began.Add(time.Minute), report("a", 1, 2, 0)))
	require.NoError(t, r.Note(began.Add(2*time.Minute), report("a", 1, 1, 90*time.Second)), "by a parent that it has left")
	require.NoError(t, r.Note(began.Add(2*time.Minute), report("a", 2, 0, 0)), "another with that key")
	end := began.Add(time.Minute + control.FollowerLease)
	require.Equal(t, control.FollowerList{
		Kept: end.Sub(began), Followers: append(report("a", 1, 2, control.FollowerLease), report("a", 2, 0, control.FollowerLease-time.Minute)...),
	}, r.List(end))
	require.Len(t, r.List(end.Add(time.Second)).Followers, 1)
}

func TestOneKeyCannotFillTheRegister(t *testing.T) {
	r := NewRegister(began)
	for id := range uint64(MaxPerKey) {
		require.NoError(t, r.Note(began, report("a", id, 0, 0)))
	}
	require.ErrorIs(t, r.Note(began, report("a", MaxPerKey, 0, 0)), ErrTooMany)
	require.NoError(t, r.Note(began, report("a", 0, 1, 0)), "one that it has")
	require.NoError(t, r.Note(began, report("b", MaxPerKey, 0, 0)))
	require.NoError(t, r.Note(began.Add(2*control.FollowerLease), report("a", MaxPerKey, 0, 0)))
}
