package outbound

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// chains/02.
func TestACachedAnswerNeverOverrulesTheClock(t *testing.T) {
	for name, c := range map[string]struct {
		dated, want    time.Duration // from this machine's time
		passable, none bool
	}{
		"the cache renews the date":        {},
		"the cache keeps the date":         {dated: -time.Hour},
		"the clock is wrong":               {dated: -20 * time.Minute, none: true},
		"it is wrong, and a query gets by": {dated: -20 * time.Minute, passable: true, want: -20 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Date", time.Now().Add(c.dated).UTC().Format(http.TimeFormat))
				if !c.passable || r.URL.RawQuery == "" {
					w.Header().Set("Age", "3600")
				}
			}))
			defer server.Close()
			date, err := New(Config{AllowPrivate: true}).Date(t.Context(), server.URL)
			if require.Equal(t, c.none, err != nil, "%v", err); !c.none {
				require.WithinDuration(t, time.Now().Add(c.want), date, time.Minute)
			}
		})
	}
}
