package state

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (r *rig) upgrade() { r.must(Command{Upgrade: model.Version6}) }

func TestAccountsOfVersion5GoOnWhereTheyWere(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(*rig)
		want          []string
	}{
		"a gap": {
			func(r *rig) { r.submit(r.commit(alice, 2, 3), r.commit(alice, 3, 4)) },
			func(r *rig) { r.submit(r.commit(alice, 2, 3), r.commit(alice, 1, 2)) }, []string{"alice 1>2", "alice 2>3", "alice 3>4"},
		},
		"a deletion": {
			func(r *rig) { r.submit(r.status(alice, "deleted")) },
			func(r *rig) { r.submit(r.status(alice, ""), r.commit(alice, 1, 2)) }, []string{`alice status ""`, "alice 1>2 as sync"},
		},
		"a restore": {
			func(r *rig) { r.takeDownAndRestore(alice) },
			func(r *rig) { r.tickFor(5 * time.Minute); r.expect(); r.submit(r.commit(alice, 1, 2)) }, []string{ownActive, "alice 1>2"},
		},
		"a rewind": {
			func(r *rig) { r.find(model.HostRewound, model.Status{}) },
			func(r *rig) { r.submit(r.sync(alice, 5)) }, []string{"alice sync 5", ownActive},
		},
		"a return": {
			func(r *rig) { r.resolve(alice, hostB, key1); r.resolve(alice, hostA, key1); r.tickFor(time.Minute) },
			func(r *rig) { r.submit(r.commit(alice, 1, 2)); r.expect(); r.named(r.get(alice), 2) }, []string{"alice 1>2"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigAt(t, model.Version5)
			r.submit(r.commit(alice, 0, 1))
			c.before(r)
			r.feed()
			r.upgrade()
			c.after(r)
			r.expect(c.want...)
			require.Zero(t, r.get(alice).Parked)
			r.markedOn(hostA)
		})
	}
}

func TestAnAccountThatIsAddedComesAfterEveryCursor(t *testing.T) {
	r := newRigAt(t, model.Version5)
	add := func(names ...string) {
		for _, name := range names {
			r.resolve("did:plc:"+name, hostA, key1)
			r.submit(r.commit("did:plc:"+name, 0, 1))
		}
	}
	list := func(after string, limit int) (names string, cursors []string) {
		for more := true; more; more = after != "" {
			page, err := r.ListAccounts(&control.Page{After: after, Limit: limit})
			require.NoError(t, err)
			require.True(t, len(page.Accounts) == limit || page.Next == "")
			for _, a := range page.Accounts {
				names += strings.TrimPrefix(a.DID, "did:plc:")
			}
			after, cursors = page.Next, append(cursors, page.Next)
		}
		return names, cursors[:len(cursors)-1]
	}
	add("p", "m", "x")
	_, old := list("", 1)
	r.upgrade()
	add("z", "c")
	r.submit(r.commit("did:plc:m", 1, 2))
	_, cursors := list("", 1)
	require.Equal(t, old, cursors[:3])
	add("a", "n")
	for i, cursor := range append([]string{""}, cursors...) {
		for limit := 1; limit < 5; limit++ {
			names, _ := list(cursor, limit)
			require.Equal(t, "mpxzcan"[i:], names)
		}
	}
}
