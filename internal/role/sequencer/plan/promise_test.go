package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// fill runs hosts on a new disk for three windows. Each would write so many disks' worth in a window, and the stores
// keep the part onDisk of each byte. It returns how much of that each could write, and the least that was free.
func fill(wants []float64, onDisk float64) (written []float64, leastFree float64) {
	return fillWithLatecomers(wants, len(wants), onDisk)
}

// fillWithLatecomers has only the first so many hosts write in the first window.
func fillWithLatecomers(wants []float64, early int, onDisk float64) (written []float64, leastFree float64) {
	return fillByDomain(wants, early, onDisk, func(int) Stranger { return Stranger{} })
}

// fillByDomain has those hosts be strangers that are given a domain.
func fillByDomain(wants []float64, early int, onDisk float64, describe func(host int) Stranger) (written []float64, leastFree float64) {
	const disk, stay, steps = 1e12, 72 * time.Hour, 1000
	uses, written, leastFree := make([]model.DiskUse, len(wants)), make([]float64, len(wants)), 1
	var kept [steps]float64
	var stored float64
	var steady Steady
	for step := range 3 * steps {
		stored, kept[step%steps] = stored-kept[step%steps], 0
		room, now := Room{Free: int64(disk - stored), Stored: int64(stored)}, time.Unix(0, 0).Add(time.Duration(step)*(stay/steps))
		share := model.NewDiskShare(room.Free, stay)
		share.Promise = room.Promise(uses, steady.Rate(), time.Duration(min(step, steps))*(stay/steps), stay)
		lifetimes := model.Lifetimes{Kept: stay, Recent: share.Recent}
		var strangers []Stranger
		var accounts int64
		for i, use := range uses {
			if s := describe(i); s.Domain != "" {
				s.Use = use.Later(now, lifetimes)
				strangers, accounts = append(strangers, s), accounts+s.Accounts
			}
		}
		limits := DomainLimits(strangers, accounts, share, lifetimes)
		var small float64
		for i, want := range wants {
			if i >= early && step < steps {
				break
			}
			use := uses[i].Later(now, lifetimes)
			limit := share.LimitFor(use)
			if ofDomain, near := limits[describe(i).Domain]; near {
				limit = min(limit, ofDomain)
			}
			bytes := min(want*disk/steps/onDisk, float64(max(limit-use.Charge(lifetimes), 0)), (disk-stored)/onDisk)
			if use.Bytes <= share.Promise.Large {
				small += bytes
			}
			use.Bytes, use.Recent = use.Bytes+int64(bytes), use.Recent+int64(bytes)
			uses[i], written[i] = use, written[i]+bytes*onDisk/(3*want*disk)
			stored, kept[step%steps] = stored+bytes*onDisk, kept[step%steps]+bytes*onDisk
		}
		steady.Add(int64(small), stay/steps, share.Recent)
		leastFree = min(leastFree, 1-stored/disk)
	}
	return written, leastFree
}

func TestALastingFloodOnANewDiskLeavesTheOthersTheirRoom(t *testing.T) {
	for _, onDisk := range []float64{1, 0.3} {
		for _, floods := range [][]float64{{1.5}, {1000}, {5, 5}} {
			honest := slices.Repeat([]float64{0.01}, 60)
			written, leastFree := fill(slices.Concat(floods, honest), onDisk)
			require.InDelta(t, 1, slices.Min(written[len(floods):]), 1e-6, "floods %v, on disk %v", floods, onDisk)
			require.Positive(t, leastFree)
		}
	}
}

func TestALargeHostThatFitsBesideTheOthersNeverWaits(t *testing.T) {
	for onDisk, large := range map[float64]float64{1: 0.5, 0.3: 0.3} {
		written, _ := fill(append(slices.Repeat([]float64{0.01}, 25), large), onDisk)
		require.InDelta(t, 1, slices.Min(written), 1e-6, onDisk)
	}
}

func TestABurstOfSmallHostsIsPromisedNothing(t *testing.T) {
	const stay = 32 * time.Minute
	var steady Steady
	uses := append(slices.Repeat([]model.DiskUse{{Bytes: 4e6, Recent: 4e6}}, 4), model.DiskUse{Bytes: 46e6})
	for second := range 200 {
		steady.Add(map[int]int64{130: 8e6, 135: 8e6}[second], time.Second, stay/32)
		require.Zero(t, Room{Free: 110e6, Stored: 62e6}.Promise(uses, steady.Rate(), time.Duration(second)*time.Second, stay).Bytes)
	}
}
