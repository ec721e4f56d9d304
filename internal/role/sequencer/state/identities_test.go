package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestDisputedCommitsWaitForTheDirectory(t *testing.T) {
	for _, moved := range []bool{false, true} {
		r := newRig(t)
		r.submit(r.commit(alice, 4, 5))
		batch := r.batch(r.commit(alice, 5, 6), r.commit(alice, 6, 7))
		batch.Disputed = []int{0, 1}
		r.must(Command{Batch: batch})
		require.EqualValues(t, 1, r.Summary().Bounds.Head)

		accounts, err := r.Accounts([]string{alice})
		require.NoError(t, err)
		identity, want := accounts[0].Identity, model.Seq(3)
		if moved {
			identity.Host, want = "c.example.com", 1
		}
		r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: alice, Identity: identity}}}})
		require.Equal(t, want, r.Summary().Bounds.Head)
	}
}

func TestARepeatedChangeOutranksLookupsAndIsNotAnnouncedAgain(t *testing.T) {
	r := newRig(t)
	r.submit(r.commit(alice, 4, 5))
	identity := r.get(alice).Identity
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: alice, Identity: identity, FromFeed: true}}, Repeats: []int{0}}})
	require.False(t, r.get(alice).OwesIdentity)
	recent, err := r.RecentChange(alice)
	require.NoError(t, err)
	require.Equal(t, &model.Word{Identity: identity}, recent)
}
