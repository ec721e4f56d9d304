package admin

import (
	"net/http"
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/cluster/control"
)

// backupTime bounds how long a client can make the leader keep an old state.
const backupTime = time.Hour

func (a *api) backup(c *web.Call) any {
	web.Ask(c, control.ConfirmBounds, control.None{}) // so that having no leader is a plain error
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(backupTime))
		w.Header().Set("Content-Type", "application/gzip")
		if err := a.Operator.Backup(r.Context(), w); err != nil {
			a.Log.Warn("a backup was cut short", "problem", err)
			panic(http.ErrAbortHandler) // so that no client takes it for whole
		}
	})
}
