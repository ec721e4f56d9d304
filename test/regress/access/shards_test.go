//go:build regress

package access

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAQuietShardResumesFromAnyProgressWithoutHistory(t *testing.T) {
	for name, filter := range map[string]string{"alone": "", "with a filter": "&wantedCollections=a.b.c"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, "DRIFTWOOD_PLC_UNLIMITED=false")
			n, sum := w.nodes[0], sha256.Sum256([]byte(w.account.DID))
			query := fmt.Sprintf("shard=%d/2&key=%s%s", 1-binary.BigEndian.Uint32(sum[:])%2, w.key("live", "--history", "0"), filter)
			w.save(n, "") // somebody takes the whole feed
			w.chatter(5 * time.Second)
			quiet := w.save(n, query)
			var refused []time.Duration
			for range 6 {
				w.chatter(time.Second)
				cursor := quiet.micros.Load() + 1
				w.chatter(6 * time.Second) // the break
				if w.get(n, fmt.Sprint("/subscribe?", query, "&cursor=", cursor), "").status != http.StatusUpgradeRequired {
					refused = append(refused, time.Since(time.UnixMicro(cursor)))
				}
			}
			require.Zero(t, quiet.commits.Load())
			require.Empty(t, refused, "the ages of the progress messages that were refused")
		})
	}
}
