package admin

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	tokenPrefix = "dwo_"
	// grantsWait outlasts an election.
	grantsWait = 3 * time.Second
)

var (
	tokenShape = regexp.MustCompile(`^` + tokenPrefix + `[A-Z2-7]{26,}$`)
	tokenName  = regexp.MustCompile(`^[a-z0-9][a-z0-9._@-]{0,63}$`)
)

// holderOf goes by the tokens that the node has last heard of, so that they work while there is no leader.
func (a *api) holderOf(ctx context.Context, token string) (actor, error) {
	ctx, cancel := context.WithTimeout(ctx, grantsWait)
	defer cancel()
	grants, err := a.Control.Grants(ctx)
	if err != nil {
		return actor{}, web.Errorf(http.StatusServiceUnavailable, wire.Unavailable, "this node has heard of no tokens, since it has had no leader: use the admin password")
	}
	switch g := grants.BySecret(model.TokenGrant, token); {
	case g == nil:
		return actor{}, web.Errorf(http.StatusUnauthorized, wire.Unauthenticated, "this relay has no such token")
	case g.Revoked:
		return actor{}, web.Errorf(http.StatusUnauthorized, wire.Unauthenticated, "the token %s is revoked", g.Name)
	case a.hasExpired(g):
		return actor{}, web.Errorf(http.StatusUnauthorized, wire.Unauthenticated, "the token %s expired at %s", g.Name, g.Expires.UTC().Format(time.RFC3339))
	default:
		return actor{name: g.Name, role: g.Role, expires: g.Expires}, nil
	}
}

func (a *api) hasExpired(g *model.Grant) bool {
	return !g.Expires.IsZero() && !a.Control.Now().Before(g.Expires)
}

func (a *api) addToken(c *web.Call) any {
	body := web.Body[wire.NewToken](c)
	role := model.OperatorRole(body.Role)
	c.Require(tokenName.MatchString(body.Name), "a token's name has 1 to 64 of a-z, 0-9 and . _ @ -, and begins with a letter or a digit")
	c.Require(body.Name != byPassword.name, "the name %s is the password's", byPassword.name)
	c.Require(slices.Contains(model.OperatorRoles, role), "role must be one of %v", model.OperatorRoles)
	c.Require(0 <= body.Seconds && body.Seconds <= wire.MaxTokenSeconds, "a token lasts for at most 100 years, or for ever with 0")
	secret, hash := model.NewSecret(tokenPrefix)
	grant := model.Grant{GrantName: model.GrantName{Kind: model.TokenGrant, Name: body.Name}, Hash: hash, Role: role}
	expires := "never"
	if body.Seconds > 0 {
		grant.Expires = a.Control.Now().Add(time.Duration(body.Seconds) * time.Second).Round(time.Second).UTC()
		expires = grant.Expires.Format(time.RFC3339)
	}
	a.record(c, grant.String(), "role", role, "expires", expires)
	return wire.AddedToken{Operator: wire.Operator{Name: body.Name, Role: body.Role, Expires: grant.Expires}, Token: secret, Saving: changeGrant(c, control.SetGrant, grant)}
}

func (a *api) listTokens(c *web.Call) any {
	return wire.List(currentGrants(c).Of(model.TokenGrant), func(g model.Grant) wire.Token {
		token := wire.Token{Operator: wire.Operator{Name: g.Name, Role: string(g.Role), Expires: g.Expires}, Added: g.Added, State: "valid"}
		if g.Revoked {
			token.State = "revoked"
		} else if a.hasExpired(&g) {
			token.State = "expired"
		}
		return token
	})
}
