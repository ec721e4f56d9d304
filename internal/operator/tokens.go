package operator

import (
	"context"
	"errors"
	"time"

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/api/wire"
)

type tokenCommands struct {
	Add    tokensAdd    `cmd:"" help:"Print a new token, which its holder uses in place of the admin password."`
	List   tokensList   `cmd:"" help:"List the tokens, without their secrets."`
	Revoke tokensRevoke `cmd:"" route:"/admin/tokens/revoke" field:"name" done:"revoked" help:"End tokens on every node."`
}

type tokensAdd struct {
	connection
	Name    string        `arg:"" help:"Who the audit names for its changes."`
	Role    string        `env:"-" required:"" enum:"viewer,moderator,backup,admin" placeholder:"ROLE" help:"One of viewer, moderator, backup and admin."`
	Expires time.Duration `env:"-" default:"2160h" help:"How long it lasts, or 0 for ever."`
}

func (c *tokensAdd) Run(ctx context.Context) error {
	if c.Expires != 0 && c.Expires < time.Second {
		return errors.New("--expires must be at least 1s, or 0 for ever")
	}
	var added wire.AddedToken
	if err := c.post(ctx, "/admin/tokens/add", wire.NewToken{Name: c.Name, Role: c.Role, Seconds: int64(c.Expires / time.Second)}, &added); err != nil {
		return err
	}
	c.warn("This token is shown only now. It expires: %s", expiry(added.Expires))
	return c.show(added, row(added.Token))
}

func expiry(at time.Time) string {
	if at.IsZero() {
		return "never"
	}
	return at.UTC().Format(time.RFC3339)
}

type tokensList struct{ connection }

func (c *tokensList) Run(ctx context.Context) error {
	var tokens []wire.Token
	if err := c.get(ctx, "/admin/tokens", nil, &tokens); err != nil {
		return err
	}
	return c.show(tokens, table(tokens, "there are no tokens", row("NAME", "ROLE", "STATE", "ADDED", "EXPIRES"), func(t wire.Token) []string {
		return row(t.Name, t.Role, t.State, t.Added.UTC().Format(time.RFC3339), expiry(t.Expires))
	})...)
}

type tokensRevoke struct {
	connection
	Names []string `arg:"" name:"name" help:"A token's name."`
}

func (c *tokensRevoke) Run(ctx context.Context, app *kong.Context) error {
	return c.changeEach(ctx, app, c.Names...)
}
