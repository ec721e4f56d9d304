package directory

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPasswordInTheURLIsNotLogged(t *testing.T) {
	var log strings.Builder
	x := newExporter(nil, "https://relay:hunter2@plc.test", &Config{})
	slog.New(slog.NewTextHandler(&log, nil)).Warn("trouble", "url", x.url+"/export")
	require.Contains(t, log.String(), "@plc.test/export")
	require.NotContains(t, log.String(), "hunter2")
}
