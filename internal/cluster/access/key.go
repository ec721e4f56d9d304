package access

import (
	"net/http"
	"net/url"
	"strings"

	"driftwood.example/driftwood/internal/cluster/model"
)

// keyOf returns the secret that a request brings, or "".
func keyOf(r *http.Request) string {
	if scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(secret)
	}
	secret, _ := cutKey(r.URL.RawQuery)
	return secret
}

// cutKey takes the parameter out of a query. It parses no other, since a feed's may have 10,000.
func cutKey(query string) (secret, rest string) {
	if !strings.Contains(query, "key=") {
		return "", query
	}
	var others []string
	for parameter := range strings.SplitSeq(query, "&") {
		if value, isKey := strings.CutPrefix(parameter, "key="); isKey {
			secret, _ = url.QueryUnescape(value) // one that is malformed counts as none
		} else {
			others = append(others, parameter)
		}
	}
	return secret, strings.Join(others, "&")
}

// findKey returns nil for one who is anonymous. Some clients always send a key, so a relay that has none ignores it, and any takes "anonymous".
func findKey(grants *model.Grants, secret string) (*model.Grant, *Refusal) {
	if secret == "" || secret == model.Anonymous {
		return nil, nil
	}
	key := grants.BySecret(model.KeyGrant, secret)
	if key == nil && grants.HasAny(model.KeyGrant) || key != nil && key.Revoked {
		return nil, errBadKey
	}
	return key, nil
}
