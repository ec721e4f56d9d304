package admin

import (
	"net/http"
	"net/http/pprof"

	"driftwood.example/driftwood/internal/api/dashboard"
	"driftwood.example/driftwood/internal/api/public"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// routes are listed under the role that they need. Those of pds, subs and repo, and consumers/list, have the reference relay's shapes.
func (a *api) routes() map[model.OperatorRole]map[string]func(*web.Call) any {
	files := plain(http.StripPrefix("/admin", dashboard.Files))
	return map[model.OperatorRole]map[string]func(*web.Call) any{
		model.Viewer: {
			"GET /admin/{$}":           files,
			"GET /admin/assets/{file}": files,
			"GET /admin/metrics":       plain(a.gathered),

			"GET /admin/activity":            a.activity,
			"GET /admin/audit":               audit,
			"GET /admin/cluster":             cluster,
			"GET /admin/cluster/health":      a.health,
			"GET /admin/cluster/reach":       a.reach,
			"GET /admin/cluster/rulings":     a.questions,
			"GET /admin/cluster/wait":        func(*web.Call) any { return wire.Wait(a.Operator.Wait()) },
			"GET /admin/consumers":           a.consumers,
			"GET /admin/consumers/bans":      consumerBans,
			"GET /admin/consumers/followers": listFollowers,
			"GET /admin/consumers/list":      a.everyConsumer,
			"GET /admin/explain":             a.explain,
			"GET /admin/hosts":               listHosts,
			"GET /admin/hosts/limits":        listLimits,
			"GET /admin/keys":                listKeys,
			"GET /admin/plans":               listPlans,
			"GET /admin/usage":               listUsage,
			"GET /admin/pds/list":            everyHost,
			"GET /admin/repairs":             a.repairs,
			"GET /admin/repo/redactions":     redactions,
			"GET /admin/repo/status":         public.RepoStatus,
			"GET /admin/repo/takedowns":      takedowns,
			"GET /admin/subs/getEnabled":     crawling,
			"GET /admin/subs/listDomainBans": domainBans,
			"GET /admin/whoami":              whoAmI,
		},
		model.Moderator: {
			"POST /admin/consumers/ban":        a.moderate(readConsumerBan, false),
			"POST /admin/consumers/disconnect": a.disconnect,
			"POST /admin/consumers/unban":      a.moderate(readConsumerBan, true),
			"POST /admin/hosts/drop-backlog":   a.dropBacklog,
			"POST /admin/hosts/restore":        a.takeDownHost(true),
			"POST /admin/hosts/takedown":       a.takeDownHost(false),
			"POST /admin/pds/block":            a.moderate(onHost(control.BanHost), false),
			"POST /admin/pds/changeLimits":     a.moderate(readLimits, false),
			"POST /admin/pds/unblock":          a.moderate(onHost(control.BanHost), true),
			"POST /admin/repo/reverseTakedown": a.moderate(readTakedown, true),
			"POST /admin/repo/takeDown":        a.moderate(readTakedown, false),
			"POST /admin/subs/banDomain":       a.moderate(readDomainBan, false),
			"POST /admin/subs/killUpstream":    a.moderate(readKill, false),
			"POST /admin/subs/setEnabled":      a.moderate(readCrawling, false),
			"POST /admin/subs/unbanDomain":     a.moderate(readDomainBan, true),
		},
		model.BackupTaker: {
			"GET /admin/backup":             a.backup,
			"POST /admin/identities/export": exportIdentities,
		},
		model.Admin: {
			"POST /admin/keys/add":     a.addKey,
			"POST /admin/keys/revoke":  a.revoke(model.KeyGrant),
			"POST /admin/plans/remove": a.revoke(model.PlanGrant),
			"POST /admin/plans/set":    a.setPlan,

			"GET /admin/tokens":         a.listTokens,
			"POST /admin/tokens/add":    a.addToken,
			"POST /admin/tokens/revoke": a.revoke(model.TokenGrant),

			"GET /admin/debug/pprof/":        plain(http.StripPrefix("/admin", http.HandlerFunc(pprof.Index))),
			"GET /admin/debug/pprof/profile": plain(http.HandlerFunc(pprof.Profile)),
			"GET /admin/debug/pprof/trace":   plain(http.HandlerFunc(pprof.Trace)),

			"POST /admin/cluster/accept-rulings": a.answer(true),
			"POST /admin/cluster/admit-cursors":  a.admitCursors,
			"POST /admin/cluster/adopt-archive":  a.adoptArchive,
			"POST /admin/cluster/drain":          a.drain,
			"POST /admin/cluster/init":           a.initCluster,
			"POST /admin/cluster/reject-rulings": a.answer(false),
			"POST /admin/cluster/remove":         a.remove,
			"POST /admin/cluster/skip-lost":      a.skipLost,
			"POST /admin/cluster/skip-named":     a.skipNamed,
			"POST /admin/cluster/skip-recovery":  a.skipRecovery,
			"POST /admin/hosts/import":           a.importHosts,
			"POST /admin/hosts/remove":           a.moderate(onHost(control.RemoveHost), false),
			"POST /admin/identities/begin":       a.beginImport,
			"POST /admin/identities/load":        loadIdentities,
			"POST /admin/pds/requestCrawl":       a.addHost,
			"POST /admin/repo/redact":            a.redact,
		},
	}
}

// plain is a route that writes its own answer.
func plain(handler http.Handler) func(*web.Call) any { return func(*web.Call) any { return handler } }
