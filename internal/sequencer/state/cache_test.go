package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/control"
)

var plcDigits = base32.NewEncoding(plcAlphabet)

func TestPreloadFillsTheCacheAndHidesNoWrite(t *testing.T) {
	r := newRig(t)
	dids := make([]string, 200)
	for i := range dids {
		sum := sha256.Sum256([]byte{byte(i)})
		dids[i] = "did:plc:" + plcDigits.EncodeToString(sum[:15])
		r.resolve(dids[i], hostA, key1)
		r.submit(r.commit(dids[i], 0, 1))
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
	<-r.preloading.done
	for _, did := range dids {
		_, cached := r.cache.Get(nil, accountTable.byName(did))
		require.True(t, cached, did)
		require.Equal(t, head(max(1, revs[did])), r.get(did).Head)
	}
}

func TestUnflushedRowsAreSeenEvenIfTheCacheCannotHoldThem(t *testing.T) {
	r, did := newRig(t), "did:web:"+strings.Repeat("a", 250)
	r.resolve(did, hostA, key1)
	r.submit(r.commit(did, 0, 1))
	r.submit(r.commit(did, 1, 2))
	require.NotNil(t, r.write, "nothing has been flushed")
	require.Equal(t, head(2), r.get(did).Head)
	page, err := r.ListAccounts(&control.Page{Limit: 10})
	require.NoError(t, err)
	require.Len(t, page.Accounts, 1)
	require.Equal(t, r.get(did), page.Accounts[0])
}
