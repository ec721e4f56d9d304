package entries

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/model"
)

// V34.
func TestLongEntriesOfManyHostsLeaveAnotherAPlace(t *testing.T) {
	for owners, want := range map[int]time.Duration{1: jobGrace, nodeJobs: longestJob} {
		synctest.Test(t, func(t *testing.T) {
			s := New(Config{Owner: func(id model.HostID) string {
				if id == nodeJobs {
					return "honest.test"
				}
				return fmt.Sprint(int(id)%owners, ".test")
			}})
			gaveWay := 0
			take := func(id model.HostID, patience time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				var leave func()
				leave, err := s.takePlace(&host{id: id, ctx: ctx, jobs: semaphore.NewWeighted(hostJobs)}, func() { gaveWay++; go leave() })
				return err
			}
			for id := range model.HostID(nodeJobs) {
				require.NoError(t, take(id, time.Second))
			}
			began := time.Now()
			require.NoError(t, take(nodeJobs, time.Hour))
			require.Equal(t, want, time.Since(began))
			require.Error(t, take(1, 2*longestJob), "an owner that has its share takes nobody's place")
			require.Equal(t, 1, gaveWay)
		})
	}
}
