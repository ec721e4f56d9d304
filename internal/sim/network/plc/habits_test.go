package plc

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/network/keys"
	"driftwood.example/driftwood/internal/sim/record"
)

func get(d *Directory, path string) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	d.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
	return answer
}

func empty(habits Habits) *Directory {
	return New(nil, 1, habits, func(uint32) (Identity, bool) { return Identity{}, false })
}

func TestExportAllowsFiveHundredRequestsInFiveMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := empty(Habits{})
		for range exportLimit {
			require.Equal(t, http.StatusOK, get(d, "/export?after=0").Code)
		}
		time.Sleep(time.Minute)
		refused := get(d, "/export?after=0")
		require.Equal(t, []any{http.StatusTooManyRequests, "241", int64(1)}, []any{refused.Code, refused.Header().Get("Retry-After"), d.OverLimit()})
		time.Sleep(4 * time.Minute)
		require.Equal(t, http.StatusOK, get(d, "/export?after=0").Code)
	})
	require.Equal(t, http.StatusNotFound, get(empty(Habits{NoExport: true}), "/export?after=0").Code)
}

func TestLookupsShowAChangeBeforeTheFeedDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, did := empty(Habits{}), record.PLCDID(1, 0)
		go func() { assert.NoError(t, d.Publish(t.Context(), Identity{DID: did, Key: keys.Key{}})) }()
		time.Sleep(leastDelay - 1)
		require.Contains(t, get(d, "/"+did).Body.String(), "DID not available")
		require.Empty(t, get(d, "/export?after=0").Body.String())
		time.Sleep(mostDelay)
		require.Contains(t, get(d, "/export?after=0").Body.String(), "plc_tombstone")
	})
}
