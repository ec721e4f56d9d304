package state

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

var plcDigits = base32.NewEncoding("234567abcdefghijklmnopqrstuvwxyz")

func plcDIDs(n int) (dids []string) {
	for i := range n {
		sum := sha256.Sum256([]byte{byte(i)})
		dids = append(dids, "did:plc:"+plcDigits.EncodeToString(sum[:15]))
	}
	return dids
}

func TestPreloadFillsTheCacheAndHidesNoWrite(t *testing.T) {
	r, dids := newRig(t), plcDIDs(200)
	for _, did := range dids {
		r.resolve(did, hostA, key1)
		r.submit(r.commit(did, 0, 1))
	}
	snapshot := image(t, r.Machine)
	r.submit(r.commit(dids[0], 1, 2)) // the restore must forget this
	require.NoError(t, r.Restore(bytes.NewReader(snapshot)))
	r.batches--
	revs := map[string]tid.TID{}
	for _, did := range dids[100:] {
		r.submit(r.commit(did, 1, 2))
		revs[did] = 2
	}
	r.preloading.Wait()
	for _, did := range dids {
		_, cached := r.ledger.Cache.Get(nil, ledger.Accounts.ByName(did))
		require.True(t, cached, did)
		require.Equal(t, head(max(1, revs[did])), r.get(did).Head)
	}
}

func TestUnflushedRowsAreSeenEvenIfTheCacheCannotHoldThem(t *testing.T) {
	r, did := newRig(t), "did:web:"+strings.Repeat("a", 250)
	r.resolve(did, hostA, key1)
	r.submit(r.commit(did, 0, 1))
	r.submit(r.commit(did, 1, 2))
	require.NotNil(t, r.ledger.Write, "nothing has been flushed")
	require.Equal(t, head(2), r.get(did).Head)
	page, err := r.ListAccounts(&control.Page{Limit: 10})
	require.NoError(t, err)
	require.Len(t, page.Accounts, 1)
	require.Equal(t, r.get(did), page.Accounts[0])
}

// A cache of one bucket evicts all the time, so every read races with a write, a flush or a preload.
func TestATinyCacheGivesNoOldRowToRacingReaders(t *testing.T) {
	const rounds = 60
	r, dids := newRig(t), plcDIDs(40)
	r.endPreload()
	require.NoError(t, r.ledger.Cache.Close())
	var err error
	r.ledger.Cache, err = kv.NewCache(1, table.PlaceOf)
	require.NoError(t, err)
	for _, did := range dids {
		r.resolve(did, hostA, key1)
	}

	applied := make([]atomic.Uint64, len(dids))
	read := func() error {
		i := rand.IntN(len(dids))
		least := tid.TID(applied[i].Load())
		accounts, err := r.Accounts(dids[i : i+1])
		if err == nil && accounts[0].Head.Rev < least {
			err = fmt.Errorf("read rev %d after %d was applied", accounts[0].Head.Rev, least)
		}
		return err
	}
	preload := func() error { r.accounts.Preload(t.Context()); return nil }
	var racers errgroup.Group
	ctx, stop := context.WithCancel(t.Context())
	defer func() { stop(); require.NoError(t, racers.Wait()) }()
	for _, race := range []func() error{read, read, preload, r.flush} {
		racers.Go(func() (err error) {
			for ; ctx.Err() == nil && err == nil; runtime.Gosched() {
				err = race()
			}
			return err
		})
	}
	for rev := range tid.TID(rounds) {
		for i, did := range dids {
			require.Empty(t, r.submit(r.commit(did, rev, rev+1)))
			applied[i].Store(uint64(rev + 1))
		}
	}
	require.Len(t, r.feed(), rounds*len(dids), "a commit that met an old head was parked")

	replica := openMachine(t, vfs.NewMem())
	for i, data := range r.log {
		require.NoError(t, replica.Apply([]consensus.Entry{{Index: uint64(i + 1), Data: data}}))
	}
	require.Equal(t, image(t, replica), image(t, r.Machine))
	require.NoError(t, replica.Close())
}
