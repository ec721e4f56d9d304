package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/api/explain"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/cluster/control"
)

func (a *api) explain(c *web.Call) any {
	subject := strings.TrimSpace(c.Query("subject"))
	account, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(subject, "at://"), "@"), "/")
	switch {
	case strings.HasPrefix(strings.ToLower(account), "did:"):
		return a.explainAccount(c, account)
	case strings.HasPrefix(subject, "at://"), strings.HasPrefix(subject, "@"):
		did, problem := a.accountOfHandle(c, account)
		c.Require(problem == nil, "%.80q %v: give the account's DID", account, problem)
		return a.explainAccount(c, did)
	}
	e := evidence(c, c.Hostname(subject))
	if e.Host != nil {
		e.Accounts = *web.Ask(c, control.Hosted, control.AccountsOfHost{Host: e.Host.ID, Limit: control.MaxPage})
		e.Mismatches = a.survey.Mismatches(c.Context(), control.MismatchQuery{Host: e.Host.ID})
		e.Foreign = a.survey.Mismatches(c.Context(), control.MismatchQuery{Host: e.Host.ID, Foreign: true})
	} else if did, problem := a.accountOfHandle(c, e.HostName); problem == nil {
		return a.explainAccount(c, did)
	}
	return explain.Host(e)
}

// accountOfHandle needs the account to claim the handle too. Anyone can point a name at another's DID, and an operator acts on the answer.
func (a *api) accountOfHandle(c *web.Call, handle string) (string, error) {
	did, err := syntax.ParseDID(a.resolveHandle(c, handle))
	if err != nil {
		return "", errors.New("is no handle that resolves")
	}
	ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
	defer cancel()
	switch claimed, err := a.ClaimedHandle(ctx, did); {
	case err != nil:
		return "", fmt.Errorf("names %.100s, whose document could not be fetched to confirm that", did)
	case !strings.EqualFold(claimed, handle):
		return "", fmt.Errorf("names %.100s, whose document does not claim that handle", did)
	}
	return did.String(), nil
}

// resolveHandle returns the DID that a handle names in DNS or over HTTPS, or "".
func (a *api) resolveHandle(c *web.Call, text string) string {
	handle, err := syntax.ParseHandle(strings.ToLower(text))
	if err != nil || !c.OK() || !handle.AllowedTLD() {
		return ""
	}
	ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
	defer cancel()
	records, _ := a.LookupTXT(ctx, "_atproto."+handle.String()+".") // any failure leaves the other way
	for _, record := range records {
		if did, found := strings.CutPrefix(record, "did="); found {
			return did
		}
	}
	body, _ := a.Outbound.Get(ctx, "https://"+handle.String()+"/.well-known/atproto-did", 2048)
	did, _ := syntax.ParseDID(strings.TrimSpace(string(body)))
	return did.String()
}

func (a *api) explainAccount(c *web.Call, did string) any {
	account := c.Account(did)
	e := evidence(c, account.Identity.Host)
	if e.Host != nil && account.Mark != 0 {
		e.Repair = a.survey.Repair(c.Context(), e.Host.Host, account.DID)
	}
	if debts := web.Ask(c, control.Debts, control.DebtsRequest{DIDs: []string{did}}); c.OK() {
		e.Debt = debts.Debtors[0].Debt
	}
	if account.TakenDown {
		e.Redacted = lastRedacted(c, account.DID)
	}
	if c.OK() {
		e.Mismatches = a.survey.Mismatches(c.Context(), control.MismatchQuery{DID: account.DID})
	}
	e.Mismatches.Add(*web.Ask(c, control.UnreadForeign, account.DID))
	if answer := explain.Account(account, e); !answer.Flowing || !c.OK() {
		return answer
	}
	// Only the host can tell of a commit that its stream has left out. Its silence changes nothing.
	ctx, cancel := context.WithTimeout(c.Context(), 2*time.Second)
	defer cancel()
	e.HostRev, _, _ = a.Outbound.LatestCommit(ctx, account.Identity.Host, account.DID)
	return explain.Account(account, e)
}

// lastRedacted reads every redaction, since an account's own row does not tell one from a takedown.
func lastRedacted(c *web.Call, did string) (at time.Time) {
	for after := uint64(0); ; {
		page := *web.Ask(c, control.ListRedactions, after)
		if len(page) == 0 {
			return at
		}
		for _, made := range page {
			after = made.Number
			if slices.Contains(made.DIDs, did) {
				at = made.At
			}
		}
	}
}

func evidence(c *web.Call, host string) explain.Evidence {
	beatReply, _ := c.Control.LastReply()
	return explain.Evidence{Now: time.Now(), HostName: host, Host: c.FindHost(host), Policy: *policy(c), View: c.Control.View(), HeartbeatReply: beatReply}
}
