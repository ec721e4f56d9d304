package port_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/port"
	"driftwood.example/driftwood/test/testkit"
)

func TestACertificateWarnsFromWhenItsRenewalIsOverdueUntilThatComes(t *testing.T) {
	const day = 24 * time.Hour
	for life, overdue := range map[time.Duration]time.Duration{365 * day: 14 * day, 90 * day: 14 * day, 6 * day: day} {
		synctest.Test(t, func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "pair.pem")
			testkit.WriteCertificate(t, file, 0, life)
			c, err := port.FollowCertificate(file, file, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			time.Sleep(life - overdue)
			require.Empty(t, c.Warning())
			time.Sleep(time.Hour)
			require.Contains(t, c.Warning(), "expires on")

			require.NoError(t, os.WriteFile(file, []byte("half of a renewal"), 0o600))
			time.Sleep(overdue)
			require.Contains(t, c.Warning(), "expired on")
			require.Equal(t, -time.Hour, c.Left())

			testkit.WriteCertificate(t, file, 0, life)
			time.Sleep(time.Minute)
			require.Empty(t, c.Warning(), "with no handshake since")
		})
	}
}
