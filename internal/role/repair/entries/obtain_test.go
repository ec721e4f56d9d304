package entries

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestOnlyTheHostCanVouchForAnAccountThatIsNotTracked(t *testing.T) {
	var past attempts
	head := model.Head{Rev: 1, Root: cid.Sum([]byte("tree"))}
	returned := control.Debtor{Kept: true, Debtor: model.Debtor{Head: head, Debt: model.Debt{Cause: 1, Returned: true}}}
	brokeOff := control.Debtor{Kept: true, Debtor: model.Debtor{Head: head, Debt: model.Debt{Cause: 1, Entry: 1}}}
	require.NotEmpty(t, past.recallable(&returned, true, true))
	require.Empty(t, past.recallable(&brokeOff, true, false))
	for _, d := range []*control.Debtor{&returned, &brokeOff} {
		require.Empty(t, past.recallableOffline(d))
		d.Tracked = true
		require.NotEmpty(t, past.recallableOffline(d))
	}
}
