//go:build regress

package repair

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestAnAccountThatMovedToASilentHostIsFoundWhateverCallsThatLacks(t *testing.T) {
	for _, lacked := range []string{"getLatestCommit", "getLatestCommit getRepoStatus"} {
		t.Run(lacked, func(t *testing.T) {
			w, silent := newWorld(t, "--sweep-interval", "0"), newHost(t)
			for method := range strings.FieldsSeq(lacked) {
				silent.replace(method, answer(http.StatusNotImplemented, ""))
			}
			w.relay.Do(t, "hosts", "add", silent.Name)
			time.Sleep(10 * time.Second) // for the first sweep
			a := w.account("moved")
			w.directory.Publish(a.DID, a.Document(silent.URL))
			a.post(1)
			silent.calls.Omit(t, a.SyncFrame(1), a.Export(0))
			a.require("sync")
		})
	}
}
