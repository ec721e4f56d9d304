package admin

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/api/explain"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/cluster/control"
)

func (a *API) explain(r *http.Request) (any, error) {
	ctx, subject := r.Context(), strings.TrimSpace(r.URL.Query().Get("subject"))
	account, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(subject, "at://"), "@"), "/")
	switch {
	case strings.HasPrefix(strings.ToLower(account), "did:"):
		return a.explainAccount(ctx, account)
	case strings.HasPrefix(subject, "at://"), strings.HasPrefix(subject, "@"):
		if did := a.resolveHandle(ctx, account); did != "" {
			return a.explainAccount(ctx, did)
		}
		return nil, web.Invalid("%.80q is no handle that resolves: give the account's DID", account)
	}
	name, err := web.Host(subject, a.AllowPrivate)
	if err != nil {
		return nil, err
	}
	evidence, err := a.evidence(ctx, name)
	if err != nil {
		return nil, err
	}
	if evidence.Host == nil {
		if did := a.resolveHandle(ctx, name); did != "" {
			return a.explainAccount(ctx, did)
		}
		return explain.Host(evidence), nil
	}
	accounts, err := web.Ask(ctx, a.Control, control.Hosted, control.AccountsOfHost{Host: evidence.Host.ID, Limit: control.MaxPage})
	if err != nil {
		return nil, err
	}
	evidence.Accounts = *accounts
	return explain.Host(evidence), nil
}

// resolveHandle returns the DID that a handle names in DNS or over HTTPS, or "".
func (a *API) resolveHandle(ctx context.Context, text string) string {
	handle, err := syntax.ParseHandle(strings.ToLower(text))
	if err != nil || !handle.AllowedTLD() {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	records, _ := a.LookupTXT(ctx, "_atproto."+handle.String()+".") // any failure leaves the other way
	for _, record := range records {
		if did, found := strings.CutPrefix(record, "did="); found {
			return did
		}
	}
	body, _ := a.Outbound.Get(ctx, "https://"+handle.String()+"/.well-known/atproto-did", 2048)
	did, _ := web.DID(string(body))
	return did
}

func (a *API) explainAccount(ctx context.Context, did string) (any, error) {
	account, err := web.Account(ctx, a.Control, did)
	if err != nil {
		return nil, err
	}
	evidence, err := a.evidence(ctx, account.Identity.Host)
	if err != nil {
		return nil, err
	}
	if evidence.Host != nil && account.Mark != 0 {
		evidence.Repair = a.Survey.Repair(ctx, evidence.Host.Host, account.DID)
	}
	return explain.Account(account, evidence), nil
}

func (a *API) evidence(ctx context.Context, host string) (explain.Evidence, error) {
	e := explain.Evidence{Now: time.Now(), HostName: host, View: a.Control.View()}
	e.HeartbeatReply, _ = a.Control.LastReply()
	policy, err := web.Ask(ctx, a.Control, control.GetPolicy, control.None{})
	if err != nil {
		return e, err
	}
	e.Policy = *policy
	if e.Host, err = web.Ask(ctx, a.Control, control.GetHost, host); errors.Is(err, control.ErrNotFound) {
		e.Host, err = nil, nil
	}
	return e, err
}
