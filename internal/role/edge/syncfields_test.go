package edge

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

func TestASyncThatStandsForACommitHasOnlyTheLexiconsFields(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	w.log.order(model.OrderRecord{Inline: payloadOf(t, w.commit(w.accounts[0], 1, 100)), Count: 1, Since: model.AsSync})
	header, body, err := cbor.Cut(w.listen(t, "/?cursor=0", "").message())
	require.NoError(t, err)
	require.Contains(t, string(header), "#sync")
	var fields []string
	for name := range cbor.Value(body).Fields() {
		fields = append(fields, string(name))
	}
	var unknown error
	if len(fields) != 5 {
		unknown = fmt.Errorf("it has the fields %v", fields)
	}
	testkit.OpenBug(t, "O4", unknown)
}
