package plc

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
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
		require.Equal(t, []any{http.StatusTooManyRequests, "241", int64(1)}, []any{refused.Code, refused.Header().Get("Retry-After"), d.Demand().OverLimit})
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

func TestAFarDirectoryAnswersAsOfHalfItsRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = time.Second
		d := empty(Habits{RoundTrip: roundTrip})
		early, late := record.PLCDID(1, 1), record.PLCDID(1, 2)
		time.AfterFunc(roundTrip/4, func() { assert.NoError(t, d.Publish(t.Context(), Identity{DID: early})) })
		time.AfterFunc(roundTrip*3/4, func() { assert.NoError(t, d.Publish(t.Context(), Identity{DID: late})) })
		began := time.Now()
		page := get(d, "/export?after=0").Body.String()
		require.Equal(t, roundTrip, time.Since(began))
		require.Contains(t, page, early)
		require.NotContains(t, page, late)
	})
}

func TestOthersRegisterAtTheirRateAndTheDemandIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := empty(Habits{})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
		defer cancel()
		d.RegisterOthers(ctx, 5, "")
		require.InDelta(t, 500, strings.Count(get(d, "/export?after=0&count=1000").Body.String(), "\n"), 75)
		for range 30 {
			get(d, "/"+record.PLCDID(0, 0))
			time.Sleep(time.Second)
		}
		require.Equal(t, Demand{Exports: 1, Lookups: 10}, d.Demand())
	})
}
