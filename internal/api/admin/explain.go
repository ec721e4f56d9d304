package admin

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/api/explain"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/cluster/control"
)

func (a *API) explain(r *http.Request) (any, error) {
	ctx, subject := r.Context(), strings.TrimSpace(r.URL.Query().Get("subject"))
	if uri, found := strings.CutPrefix(subject, "at://"); found {
		subject, _, _ = strings.Cut(uri, "/")
	}
	if strings.HasPrefix(strings.ToLower(subject), "did:") {
		return a.explainAccount(ctx, subject)
	}
	name, err := web.Host(subject, a.AllowPrivate)
	if err != nil {
		return nil, err
	}
	evidence, err := a.evidence(ctx, name)
	if err != nil {
		return nil, err
	}
	return explain.Host(evidence), nil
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
