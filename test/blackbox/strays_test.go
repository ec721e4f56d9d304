package blackbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestCommitsFromAnotherHostAreExplainedLongAfterTheirRefusal(t *testing.T) {
	harness.NeedsSimulation(t)
	t.Parallel()
	directory, home, other, nameless := harness.NewDirectory(t), harness.NewHost(t), harness.NewHost(t), harness.NewHost(t)
	n := harness.StartRelay(t, directory.URL, 1)[0]
	n.Do(t, "hosts", "add", home.Name, other.Name, nameless.Name)
	signUp := func(name string, host *harness.Host) *atptest.Account {
		account := atptest.NewAccount(name)
		directory.Publish(account.DID, account.Document(host.URL))
		return account
	}
	post := func(account *atptest.Account, host *harness.Host) {
		host.Send(t, account.Post().Frame(host.Sent().Last().Seq+1), nil)
	}
	known, sound := signUp("known", home), signUp("sound", other)
	post(known, home)
	post(sound, other)
	n.AwaitCursor(t, home.URL, 1)
	strays := []*atptest.Account{known}
	for i := range 5 {
		strays = append(strays, signUp(fmt.Sprint("new", i), home))
	}
	for _, account := range strays {
		post(account, other)
	}
	post(signUp("lost", home), nameless)

	requireExplained := func() {
		awaitCommand(t, n, "commits of 6 accounts", "explain", other.Name)
		awaitCommand(t, n, other.Name+" is coming through", "explain", other.Name)
		awaitCommand(t, n, "No account that the relay knows names it", "explain", nameless.Name)
		for _, account := range strays[:2] {
			awaitCommand(t, n, "came from "+other.Name, "explain", account.DID)
			require.Contains(t, n.Do(t, "explain", account.DID), "not coming through")
		}
	}
	requireExplained()
	time.Sleep(10 * time.Minute)
	requireExplained()
}

func TestAWrongKeyStaysTheReasonThroughATakedown(t *testing.T) {
	t.Parallel()
	directory, host, account := harness.NewDirectory(t), harness.NewHost(t), atptest.NewAccount("forger")
	n := harness.StartRelay(t, directory.URL, 1)[0]
	directory.Publish(account.DID, account.Document(host.URL))
	host.Send(t, account.Post().Frame(1), nil)
	account.RotateKey()
	host.Send(t, account.Post().Frame(2), nil)
	n.Do(t, "hosts", "add", host.Name)
	awaitCommand(t, n, "not relayed: refused an event", "explain", account.DID)
	for _, lasts := range []time.Duration{0, 3 * time.Second} { // the reader asks about the refused event every second
		n.Do(t, "accounts", "takedown", account.DID)
		time.Sleep(lasts)
		n.Do(t, "accounts", "restore", account.DID)
		require.Regexp(t, "not relayed: .*bad signature", n.Do(t, "explain", account.DID))
	}
}
