package admit

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/role/edge/render"
)

func allocated(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestARequestDoesNotSwellAsItIsParsed(t *testing.T) {
	const size = 600 << 10
	target := []byte("/subscribe?")
	for i := int64(0); len(target) < size; i++ {
		target = append(strconv.AppendInt(target, i, 36), '&')
	}
	r := httptest.NewRequest(http.MethodGet, string(target), nil)
	require.Less(t, allocated(func() {
		_, refused := Parse(r, render.Form{})
		require.NotNil(t, refused)
	}), uint64(size), "parameters")

	r.Header.Set("Sec-WebSocket-Extensions", strings.Repeat("a,", size/2)+"a")
	require.Less(t, allocated(func() { NegotiateDeflate(r.Header, http.Header{}) }), uint64(size), "offers of extensions")
}
