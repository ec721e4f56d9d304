//go:build regress

package repair

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

// A host can send getRepo on to a mirror that has yet to copy the account.
func TestAGapIsMendedThoughOnlyGetRepoCallsTheAccountInactive(t *testing.T) {
	for _, name := range []string{"RepoNotFound", "RepoDeactivated"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a := w.known("gap")
			w.keepBusy()
			w.host.replace("getRepo", answer(http.StatusNotFound, fmt.Sprintf(`{"error":%q}`, name)))
			a.write()
			a.post(3)
			a.require("commit sync commit commit")
		})
	}
}

func TestARefusedExportThatIsAheadOfTheStatusCausesNoSync(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "10s")
	a := w.known("pauses")
	w.keepBusy()
	w.host.replace("getRepo", func(out http.ResponseWriter, r *http.Request) {
		w.host.replace("getRepo", answer(http.StatusBadRequest, `{"error":"RepoDeactivated"}`))
		time.AfterFunc(3*time.Second, func() { a.sendStatus("deactivated") })
		answer(http.StatusBadRequest, `{"error":"RepoDeactivated"}`)(out, r)
	})
	a.write()
	a.require("commit inactive:deactivated")
}
