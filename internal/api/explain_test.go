package api_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestExplainTakesAHandleForItsAccount(t *testing.T) {
	const did, hostsDID = "did:plc:2a7ygipkrbh544aqhcav53oy", "did:web:pds.test"
	r := newRig(t, func(c *api.Config) {
		c.LookupTXT = func(_ context.Context, name string) ([]string, error) {
			return map[string][]string{"_atproto.alice.test.": {"v=other", "did=" + did}, "_atproto.pds.test.": {"did=" + hostsDID}, "_atproto.liar.test.": {"did=" + did}}[name], nil
		}
		c.ClaimedHandle = func(_ context.Context, asked syntax.DID) (string, error) {
			return map[syntax.DID]string{did: "alice.test", hostsDID: "pds.test"}[asked], nil
		}
	})
	lead(r, control.Debts, func(control.DebtsRequest) (control.DebtsReply, error) {
		return control.DebtsReply{Debtors: make([]control.Debtor, 1)}, nil
	})
	lead(r, control.UnreadForeign, func(string) (control.Mismatches, error) { return control.Mismatches{}, nil })
	lead(r, control.GetPolicy, func(control.None) (control.Policy, error) { return control.Policy{}, nil })
	lead(r, control.Accounts, func(dids []string) ([]model.Account, error) { return []model.Account{{DID: dids[0]}}, nil })
	lead(r, control.Hosted, func(control.AccountsOfHost) ([]model.Account, error) { return nil, nil })
	lead(r, control.GetHost, func(name string) (control.HostInfo, error) {
		if name != "pds.test" {
			return control.HostInfo{}, control.ErrNotFound
		}
		return control.HostInfo{}, nil
	})
	for given, subject := range map[string]string{
		"Alice.test": did, "@alice.test": did, "at://alice.test/app.bsky.feed.post/1": did, "@pds.test": hostsDID,
		"pds.test": "pds.test", "bob.test": "bob.test", "liar.test": "liar.test",
	} {
		require.Contains(t, r.get("/admin/explain?subject="+given, asAdmin).Body.String(), `"subject":"`+subject+`"`, given)
	}
	require.Contains(t, requireError(t, http.StatusBadRequest, "InvalidRequest", r.get("/admin/explain?subject=@bob.test", asAdmin)), "no handle that resolves")
	require.Contains(t, requireError(t, http.StatusBadRequest, "InvalidRequest", r.get("/admin/explain?subject=@liar.test", asAdmin)), "does not claim that handle")
}
