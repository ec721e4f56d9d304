package archive_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/fakebucket"
)

func TestAConditionalUploadEndsWithTheRightBytesWhateverWasThere(t *testing.T) {
	server, whole := fakebucket.Start(t), []byte("whole")
	a := open(t, server, 1)
	_, err := a.Identify(t.Context(), true)
	require.NoError(t, err)
	var refused atomic.Bool
	for i, c := range []struct {
		name    string
		before  func(*model.Segment) error
		doubted bool
	}{
		{"nothing", func(*model.Segment) error { return nil }, false},
		{"the same", func(s *model.Segment) error { return upload(t, a, s, whole) }, true},
		{"other bytes", func(s *model.Segment) error { return upload(t, a, s, []byte("whale")) }, true},
		{"a plug", func(s *model.Segment) error { _, err := a.Plug(t.Context(), s); return err }, true},
		{"a server that refuses once", func(*model.Segment) error {
			server.SetFault(fakebucket.RefuseIf(http.StatusInternalServerError, "InternalError", func(r *http.Request) bool {
				return strings.HasSuffix(r.URL.Path, ".segment") && !refused.Swap(true)
			}))
			return nil
		}, true},
		{"a server that meets no condition", func(*model.Segment) error {
			server.SetFault(fakebucket.RefuseIf(http.StatusPreconditionFailed, "PreconditionFailed", func(r *http.Request) bool { return r.Header.Get("If-None-Match") != "" }))
			return nil
		}, true},
	} {
		s := &model.Segment{ID: model.ExtentID(i + 1), Last: 1}
		require.NoError(t, c.before(s), c.name)
		doubted, err := a.Upload(t.Context(), s, whole)
		require.NoError(t, err, c.name)
		require.Equal(t, c.doubted, doubted, c.name)
		got, err := a.Read(t.Context(), s, 0, 5)
		require.NoError(t, err, c.name)
		require.Equal(t, whole, got, c.name)
	}
}
