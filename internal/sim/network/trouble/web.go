package trouble

import "driftwood.example/driftwood/internal/sim/network/layout"

// These strike accounts that use did:web.
var webScripts = map[string]script{
	"web/site_missing": failSite(nil),
	"web/site_html":    failSite("<html><body>We will be back soon.</body></html>"),
	"web/move":         migrate(move{oldHostWrites: true}),
}

// failSite serves something else in place of the account's document, while the account writes on.
func failSite(instead any) script {
	return script{target: layout.Account, play: struck(func(a *actor) {
		mend := a.stage.Store.ReplaceWebDocument(a.Host, instead)
		a.announceIdentity()
		a.keepWriting(a.For)
		mend()
	})}
}
