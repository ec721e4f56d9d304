package policy

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

func TestCommitsThatWaitAfterAReturnAreJudgedThoughTheAccountIsDeactivated(t *testing.T) {
	judge := func(status model.Status, answer Answer) Decision {
		a := model.Account{Identity: home, Head: head(5), Mark: 1, Returned: true, Parked: 2, ParkedRev: head(7).Rev, HostStatus: status}
		return Judge(&Case{Basis: a, Current: a, Answer: answer, Again: &answer, Evidence: CaughtUp, Now: at(60)})
	}
	require.Equal(t, conclude(model.Named), judge(model.Status{}, hostAt(7)))
	var withheld error
	if judge(deactivated, Answer{Status: deactivated}) == conclude(model.InStep) {
		withheld = errors.New("the check ends in step, with two commits parked")
	}
	testkit.OpenBug(t, "Y24", withheld)
}
