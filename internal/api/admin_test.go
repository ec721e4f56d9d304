package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestNothingUnderAdminIsPublic(t *testing.T) {
	for _, path := range []string{"/", "/assets/main.js", "/metrics", "/debug/pprof/heap", "/consumers/list", "/cluster", "/cluster/init", "/unknown"} {
		on, off := newRig(t), newRig(t, func(c *api.Config) { c.Credentials.Set("", "") })
		for _, wrong := range []option{
			func(*http.Request) {},
			func(r *http.Request) { r.SetBasicAuth("admin", "") },
			func(r *http.Request) { r.SetBasicAuth("root", password) },
			header("Authorization", "Bearer "),
			header("Authorization", "Bearer "+wire.ClusterToken("")),
		} {
			requireError(t, 401, wire.Unauthenticated, on.get("/admin"+path, wrong))
			require.Contains(t, []int{401, 403}, off.get("/admin"+path, wrong).Code)
		}
	}
	for _, path := range []string{"/", "/assets/main.js", "/debug/pprof/heap"} {
		require.Equal(t, 200, newRig(t).get("/admin"+path, asAdmin).Code, path)
	}
}

func TestGuessingLocksOutOnlyTheGuesser(t *testing.T) {
	r := newRig(t)
	at := func(addr string) option { return func(r *http.Request) { r.RemoteAddr = addr + ":1" } }
	for addr, want := range map[string]int{"192.0.2.7": 429, "127.0.0.1": 200} {
		for range 100 {
			r.get("/admin/", at(addr), func(r *http.Request) { r.SetBasicAuth("admin", "a guess") })
			r.get("/admin/", at("192.0.2.8")) // a browser asks without a password first
		}
		require.Equal(t, want, r.get("/admin/", at(addr), asAdmin).Code, addr)
	}
	require.Equal(t, 200, r.get("/admin/", at("192.0.2.8"), asAdmin).Code)
}

func TestClusterTokenOpensOnlyTheClusterRoutes(t *testing.T) {
	const secret = "a secret of enough length"
	r := newRig(t, func(c *api.Config) { c.Credentials.Set("", secret) })
	token := header("Authorization", "Bearer "+wire.ClusterToken(secret))
	requireJSON(t, `{"success":"true"}`, r.post("/admin/cluster/init", "", token))
	require.Equal(t, "nothing to skip", requireError(t, 409, "Refused", r.post("/admin/cluster/skip-recovery", "", token)))
	requireError(t, 401, wire.Unauthenticated, r.post("/admin/cluster/init", "", header("Authorization", "Bearer "+secret)))
	for _, path := range []string{"/metrics", "/cluster/../metrics", "/cluster/%2e%2e/metrics"} {
		require.NotEqual(t, 200, r.get("/admin"+path, token).Code, path)
	}
}

func TestOtherSitesCannotUseABrowsersPassword(t *testing.T) {
	r := newRig(t)
	requireError(t, 403, "Forbidden", r.post("/admin/cluster/init", "", asAdmin, header("Sec-Fetch-Site", "cross-site")))
	requireError(t, 403, "Forbidden", r.post("/admin/cluster/init", "", asAdmin, header("Origin", "https://other.example")))
	require.Equal(t, 405, r.get("/admin/pds/block?host=pds.example.com", asAdmin).Code)
	require.Empty(t, r.get("/admin/", asAdmin).Header().Get("Access-Control-Allow-Origin"))
}

func TestReferenceRelaysChanges(t *testing.T) {
	r := newRig(t)
	var got control.Moderation
	lead(r, control.Moderate, func(m control.Moderation) (none control.None, _ error) { got = m; return none, nil })
	lead(r, control.GetHost, func(string) (control.HostInfo, error) { return control.HostInfo{Host: model.Host{Banned: true}}, nil })
	lead(r, control.Accounts, func([]string) ([]model.Account, error) { return []model.Account{{TakenDown: !got.Undo}}, nil })
	lead(r, control.GetPolicy, func(control.None) (policy control.Policy, _ error) {
		if got.Action == control.BanDomain && !got.Undo {
			policy.BannedDomains = []string{got.Subject}
		}
		return policy, nil
	})
	const host = "pds.example.com"
	for _, c := range []struct {
		path, body string
		want       control.Moderation
	}{
		{"repo/takeDown", `{"did":"` + did + `"}`, control.Moderation{Action: control.TakeDownAccount, Subject: did}},
		{"repo/reverseTakedown", `{"did":"` + did + `"}`, control.Moderation{Action: control.TakeDownAccount, Subject: did, Undo: true}},
		{"pds/block?host=https://PDS.example.com", "", control.Moderation{Action: control.BanHost, Subject: host}},
		{"pds/unblock?host=" + host, "", control.Moderation{Action: control.BanHost, Subject: host, Undo: true}},
		{"subs/killUpstream?block=true&host=" + host, "", control.Moderation{Action: control.BanHost, Subject: host}},
		{"pds/changeLimits", `{"host":"` + host + `","repo_limit":0}`, control.Moderation{Action: control.LimitHost, Subject: host, Accounts: new(int64(0))}},
		{"subs/banDomain", `{"domain":"*.Example.com"}`, control.Moderation{Action: control.BanDomain, Subject: "example.com"}},
		{"subs/unbanDomain", `{"Domain":"example.com"}`, control.Moderation{Action: control.BanDomain, Subject: "example.com", Undo: true}},
		{"pds/changeLimits", `{"host":"` + host + `","repo_limit":7}`, control.Moderation{Action: control.LimitHost, Subject: host, Accounts: new(int64(7))}},
		{"subs/setEnabled?enabled=false", "", control.Moderation{Action: control.CloseCrawl}},
		{"subs/setEnabled?enabled=true", "", control.Moderation{Action: control.CloseCrawl, Undo: true}},
	} {
		requireJSON(t, `{"success":"true"}`, r.post("/admin/"+c.path, c.body, asAdmin))
		require.Equal(t, c.want, got, c.path)
	}
	r.post("/admin/pds/changeLimits", `{"host":"`+host+`","repo_limit":0}`, asAdmin, header("Via", "HTTP/1.1 atproto-relay"))
	require.Equal(t, new(int64(model.Nobody)), got.Accounts, "indigo's 0 admits nobody")
	got = control.Moderation{}
	for _, c := range [][2]string{
		{"repo/takeDown", `{}`}, {"pds/block", ""}, {"subs/banDomain", `{"domain":"*"}`}, {"subs/setEnabled", ""}, {"hosts/import", `{}`},
		{"pds/changeLimits", `{"host":"` + host + `"}`}, {"pds/changeLimits", `{"host":"` + host + `","per_second":-1}`},
		{"pds/changeLimits", `{"host":"` + host + `","repo_limit":-2}`}, {"subs/killUpstream?host=" + host, ""},
	} {
		requireError(t, 400, "InvalidRequest", r.post("/admin/"+c[0], c[1], asAdmin))
	}
	require.Zero(t, got)
}

// The reference client stops on a null where it expects a list.
func TestReferenceRelaysLists(t *testing.T) {
	r := newRig(t)
	lead(r, control.GetPolicy, func(control.None) (policy control.Policy, _ error) { return policy, nil })
	lead(r, control.ListTakedowns, func(control.Page) (page control.AccountPage, _ error) { return page, nil })
	lead(r, control.ListHosts, func(q control.HostQuery) (control.HostPage, error) {
		id := q.After + 1
		return control.HostPage{Hosts: []control.HostInfo{{Host: model.Host{ID: id, Name: fmt.Sprintf("h%d.example.com", id), Banned: id == 2}}}, Next: id % 2}, nil
	})
	requireJSON(t, `{"banned_domains":[]}`, r.get("/admin/subs/listDomainBans", asAdmin))
	requireJSON(t, `{"dids":[]}`, r.get("/admin/repo/takedowns?cursor=&size=500", asAdmin))
	requireJSON(t, `[]`, r.get("/admin/consumers/list", asAdmin))

	type host struct {
		Host    string
		Blocked bool
	}
	var hosts []host
	require.NoError(t, json.Unmarshal(r.get("/admin/pds/list", asAdmin).Body.Bytes(), &hosts))
	require.Equal(t, []host{{"h1.example.com", false}, {"h2.example.com", true}}, hosts)
}

func leadStores(r *rig, rooms ...int64) {
	status := control.ClusterStatus{LiveRate: control.LiveRate{Events: 1, Bytes: 1}, Window: control.WindowStatus{Events: 1, Bytes: 1}, UnderReplicated: 4}
	leading := []control.Leader{{Host: "pds.example.com", Count: 1}}
	status.Leaders = control.Leaders{NewAccounts: leading, Events: leading, Bytes: leading}
	status.Zones = []control.ZoneStatus{{Name: "a"}, {Name: "b", Risks: []string{"some"}}}
	for i, room := range rooms {
		status.Nodes = append(status.Nodes, control.NodeStatus{
			Node: model.Node{ID: model.NodeID(i + 1), Roles: model.Store, Down: room < 0}, Vitals: control.Vitals{Stored: 10, DiskFree: room - 10},
		})
	}
	lead(r, control.GetStatus, func(control.None) (control.ClusterStatus, error) { return status, nil })
}

func TestRetentionThatFitsNeedsEachCopyOnAnotherDisk(t *testing.T) {
	for want, rooms := range map[float64][]int64{
		70: {70}, 50: {900, 50}, 20: {100, 20, 900}, 120: {90, 90, 90, 90}, 150: {100, 100, 5000, 100}, 30: {30, 40, -1}, 0: {-1},
	} {
		r := newRig(t)
		leadStores(r, rooms...)
		var cluster wire.Cluster
		require.NoError(t, json.Unmarshal(r.get("/admin/cluster", asAdmin).Body.Bytes(), &cluster))
		require.Equal(t, want, cluster.FitSeconds, "at a byte a second, with room %v", rooms)
	}
}

func TestAlertRulesNameClusterGaugesThatExist(t *testing.T) {
	r := newRig(t)
	leadStores(r, 100, -1)
	metrics := r.get("/admin/metrics", asAdmin).Body.String()
	require.Contains(t, metrics, "\ndriftwood_cluster_nodes_down 1\n")
	require.Contains(t, metrics, "\ndriftwood_cluster_extents_under_replicated 4\n")
	require.Contains(t, metrics, "_zone_survivable{lost_zone=\"a\"} 1\ndriftwood_cluster_zone_survivable{lost_zone=\"b\"} 0\n")

	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`driftwood_cluster_\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.Contains(t, metrics, "# TYPE "+name+" ")
	}
}
