package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/node"
	"driftwood.example/driftwood/internal/system/secret"
)

// followersFlags are those that mean something with --follow.
var followersFlags = []string{
	"follow", "follow-key-file", "data", "listen", "metrics-listen", "linger", "max-disk", "memory", "log-level", "log-format",
	"tls-cert", "tls-key", "trusted-proxies", "edge-cache", "max-consumers", "max-per-address", "expired-cursor", "deflate",
}

// unitsFlags are those that deploy/driftwood.service gives whatever it runs. A follower has no use for them.
var unitsFlags = []string{"runtime-dir", "admin-password-file", "cluster-secret-file"}

func (c *serveCommand) runFollower(ctx context.Context, app *kong.Context, config node.Config, hangUps HangUps) error {
	for _, step := range app.Path {
		if step.Flag != nil && !slices.Contains(slices.Concat(followersFlags, unitsFlags), step.Flag.Name) {
			return fmt.Errorf("--%s is not for a follower, which takes all that from its origin: leave it out, or --follow", step.Flag.Name)
		}
	}
	origin, badURL := originURL(c.Follow)
	key, badKey := readKey(c.FollowKeyFile)
	if err := cmp.Or(badURL, badKey); err != nil {
		return err
	}
	if strings.HasPrefix(origin, "http:") {
		config.Log.Warn("the origin is reached without TLS, so anyone on the way can read the key and forge the feed")
	}
	go spaceCollections(ctx)
	f, err := node.OpenFollower(config, origin, key)
	if err != nil {
		return err
	}
	return runWithReloads(ctx, f.Run, hangUps, func() {
		if config.Certificate != nil {
			config.Certificate.Reload()
		}
	})
}

func originURL(text string) (string, error) {
	u, err := url.Parse(text)
	schemes := map[string]string{"http": "http", "ws": "http", "https": "https", "wss": "https"}
	if err != nil || schemes[u.Scheme] == "" || u.Hostname() == "" || u.User != nil || strings.Trim(u.Path, "/") != "" || u.RawQuery != "" {
		return "", errors.New("--follow takes the origin's public address with no path, such as https://relay.example.com")
	}
	return schemes[u.Scheme] + "://" + u.Host, nil
}

func readKey(file string) (string, error) {
	key, err := secret.Read("", file)
	if err == nil && (key == "" || len(key) > 200 || strings.ContainsFunc(key, func(r rune) bool { return r <= ' ' || r > '~' })) {
		return "", fmt.Errorf("%s must hold only a key, as `driftwood keys add NAME --follow` prints it at the origin", file)
	}
	return key, err
}
