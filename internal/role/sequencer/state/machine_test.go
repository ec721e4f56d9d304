package state

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // the command line can still override it
	os.Exit(m.Run())
}

func image(t require.TestingT, m *Machine) []byte {
	snapshot, err := m.Snapshot()
	require.NoError(t, err)
	var out bytes.Buffer
	_, err = snapshot.WriteTo(&out)
	require.NoError(t, err)
	require.Equal(t, m.Applied(), snapshot.Index())
	require.NoError(t, snapshot.Close())
	return out.Bytes()
}

// randomHistory has commits arrive in any order, among moves, status changes, takedowns and resyncs.
func randomHistory(t *rapid.T, r *rig) {
	longAgo := tid.TID(start.AddDate(-1, 0, 0).UnixMicro()) << 10
	anyHost, anyRev := rapid.SampledFrom([]model.HostID{hostA, hostA, hostA, hostB}), rapid.Custom(func(t *rapid.T) tid.TID {
		return max(r.get(alice).Head.Rev, longAgo) + tid.TID(rapid.IntRange(0, 4).Draw(t, "ahead")) - 1
	})
	for range 60 {
		switch rev := anyRev.Draw(t, "rev"); rapid.IntRange(0, 11).Draw(t, "step") {
		case 7:
			r.resolve(alice, anyHost.Draw(t, "home"), key1)
		case 8:
			r.submit(r.status(alice, rapid.SampledFrom([]string{"", "", "deactivated"}).Draw(t, "status")))
		case 9:
			r.moderate(control.TakeDownAccount, alice, rapid.IntRange(0, 2).Draw(t, "undo") > 0)
		case 10:
			r.resync(r.get(alice), rev)
		case 11:
			r.must(Command{Finding: &model.Finding{Kind: model.InStep, Basis: r.get(alice).Basis()}})
		default:
			r.submit(from(anyHost.Draw(t, "host"), r.commit(alice, rev-1, rev)))
		}
	}
}

func TestFeedChainsWhateverArrives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		randomHistory(t, r)
		r.tickFor(time.Minute) // which ends the wait of stranded commits
		var at, since, rev tid.TID
		var status string
		for _, event := range r.feed() {
			if event == "alice own identity" {
				continue
			}
			if n, _ := fmt.Sscanf(event, "alice %d>%d", &since, &rev); n == 2 {
				require.True(t, at == 0 || since == at || strings.HasSuffix(event, "as sync"), "%s after rev %d", event, at)
			} else if n, _ := fmt.Sscanf(event, "alice own sync %d", &rev); n == 0 {
				status = event[bytes.IndexByte([]byte(event), '"'):]
				continue
			}
			require.Contains(t, []string{"", `""`}, status, "%s while inactive", event)
			require.True(t, rev > at || rev == at && strings.HasPrefix(event, "alice own sync"), "%s after rev %d", event, at)
			at = rev
		}
		require.Equal(t, at, r.get(alice).Head.Rev)
		require.EqualValues(t, r.get(alice).Parked, r.storage.Row(1).Pins-r.storage.Row(1).Shelved)
	})
}

func TestReplicasAgreeHoweverTheyGroupRestartAndRestore(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		randomHistory(t, r)
		disk := vfs.NewCrashableMem()
		replica := openMachine(t, disk)
		for int(replica.Applied()) < len(r.log) {
			var group []consensus.Entry
			for i := int(replica.Applied()); i < len(r.log) && len(group) < 9; i++ {
				group = append(group, consensus.Entry{Index: uint64(i + 1), Data: r.log[i]})
			}
			require.NoError(t, replica.Apply(group[:rapid.IntRange(1, len(group)).Draw(t, "group")]))
			switch rapid.IntRange(0, 15).Draw(t, "upset") {
			case 14:
				synced, err := replica.Sync()
				require.NoError(t, err)
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				require.NoError(t, replica.Close())
				replica = openMachine(t, disk)
				require.Equal(t, synced, replica.Applied())
			case 15:
				require.NoError(t, replica.Restore(bytes.NewReader(image(t, replica))))
			}
		}
		require.Equal(t, image(t, r.Machine), image(t, replica))
		kept := replica.SumHosts()
		require.NoError(t, replica.Restore(bytes.NewReader(image(t, replica))))
		require.Equal(t, replica.SumHosts(), kept, "against sums over every row")
		require.NoError(t, replica.Close())
	})
}

func TestRestoreReplacesEverythingOrNothing(t *testing.T) {
	source, target := newRig(t), newRig(t)
	source.submit(source.commit(alice, 0, 1))
	target.resolve("did:plc:stray", hostA, key1)
	before, snapshot := image(t, target.Machine), image(t, source.Machine)
	require.Error(t, target.Restore(bytes.NewReader(snapshot[:len(snapshot)-1])))
	require.Equal(t, before, image(t, target.Machine))
	require.NoError(t, target.Restore(bytes.NewReader(snapshot)))
	require.Equal(t, snapshot, image(t, target.Machine))
	require.Equal(t, head(1), target.get(alice).Head)
}

func TestNewerFormatsAreRefused(t *testing.T) {
	disk := vfs.NewMem()
	m := openMachine(t, disk)
	require.ErrorContains(t, m.Apply([]consensus.Entry{{Index: 1, Data: []byte{byte(model.NewestVersion + 1)}}}), "run a newer driftwood")
	w := m.ledger.DB.Begin()
	w.Blind.Set(ledger.VersionRow.Key(), codec.Marshal(model.NewestVersion+1))
	require.NoError(t, w.Commit())
	require.NoError(t, m.Close())
	_, err := Open(disk, "state", slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "run a newer driftwood")
}
