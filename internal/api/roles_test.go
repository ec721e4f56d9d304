package api_test

import (
	"context"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Every rig has these grants. Secrets has theirs by name.
var grants, secrets = makeGrants()

func makeGrants() (list []model.Grant, secrets map[string]string) {
	secrets = map[string]string{}
	add := func(kind model.GrantKind, name string, g model.Grant) {
		g.GrantName = model.GrantName{Kind: kind, Name: name}
		secrets[name], g.Hash = model.NewSecret("dwo_") // also for the key, which must open nothing by its looks
		list = append(list, g)
	}
	for _, role := range model.OperatorRoles {
		add(model.TokenGrant, "role "+string(role), model.Grant{Role: role})
	}
	add(model.TokenGrant, "revoked", model.Grant{Role: model.Admin, Revoked: true})
	add(model.TokenGrant, "expired", model.Grant{Role: model.Admin, Expires: time.Unix(1, 0)})
	add(model.KeyGrant, "a follower", model.Grant{Role: model.Admin, Follows: true})
	return list, secrets
}

func bearing(name string) option { return header("Authorization", "Bearer "+secrets[name]) }

// mayUse is the manual's table. A route that it does not know is an admin's, unless it only reads.
func mayUse(role, method, path string) bool {
	under := func(prefixes ...string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(path, "/admin/"+prefix) })
	}
	switch {
	case role == "admin":
		return true
	case under("backup", "identities/export"):
		return role == "backup"
	case method == http.MethodGet:
		return !under("debug/", "tokens")
	}
	return role == "moderator" && under("repo/takeDown", "repo/reverseTakedown", "hosts/takedown", "hosts/restore", "hosts/drop-backlog",
		"pds/block", "pds/unblock", "pds/changeLimits", "subs/", "consumers/")
}

func TestEveryRouteOpensToItsRolesAndToNothingElse(t *testing.T) {
	source, err := os.ReadFile("admin/routes.go")
	require.NoError(t, err)
	routes := regexp.MustCompile(`"(GET|POST) (/admin/[^"]*)"`).FindAllStringSubmatch(string(source), -1)
	require.Greater(t, len(routes), 55)
	r := newRig(t)
	requireJSON(t, `{"name": "role viewer", "role": "viewer"}`, r.get("/admin/whoami", bearing("role viewer"))) // so the node has its grants
	ended, end := context.WithCancel(t.Context())
	end()
	for _, route := range routes {
		method, path := route[1], strings.NewReplacer("{$}", "", "{file}", "main.js").Replace(route[2])
		status := func(credentials option) int {
			return r.do(method, path, "", credentials, func(q *http.Request) { *q = *q.WithContext(ended) }).Code // so no route waits for its leader
		}
		for _, role := range []string{"viewer", "moderator", "backup", "admin"} {
			got := status(bearing("role " + role))
			assert.NotEqual(t, http.StatusUnauthorized, got, "%s: %s", role, route[0])
			assert.Equal(t, mayUse(role, method, path), got != http.StatusForbidden, "%s: %s", role, route[0])
		}
		for _, name := range []string{"revoked", "expired", "a follower"} {
			assert.Equal(t, http.StatusUnauthorized, status(bearing(name)), "%s: %s", name, route[0])
		}
		assert.Equal(t, http.StatusUnauthorized, r.do(method, path, "").Code, route[0])
	}
}

func TestATokenWorksAsAPasswordAndLocksNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for range 100 {
			require.Equal(t, "the token revoked is revoked", requireError(t, 401, wire.Unauthenticated, r.get("/admin/whoami", bearing("revoked"))))
		}
		requireJSON(t, `{"name": "admin", "role": "admin"}`, r.get("/admin/whoami", asAdmin))
		for range 100 {
			r.get("/admin/whoami", func(q *http.Request) { q.SetBasicAuth("admin", "a guess") })
		}
		require.Equal(t, 429, r.get("/admin/whoami", asAdmin).Code)
		requireJSON(t, `{"name": "role backup", "role": "backup"}`, r.get("/admin/whoami", func(q *http.Request) { q.SetBasicAuth("anyone", secrets["role backup"]) }))
	})
}

func TestNoTokenOpensANodeWithoutAPassword(t *testing.T) {
	r := newRig(t, func(c *api.Config) { c.Credentials.Set("", "a secret of enough length") })
	for _, path := range []string{"/admin/whoami", "/admin/cluster/health"} {
		requireError(t, 403, "AdminDisabled", r.get(path, bearing("role admin")))
	}
}
