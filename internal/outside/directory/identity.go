package directory

import (
	"errors"
	"fmt"
	"net/url"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
)

const hostServiceType = "AtprotoPersonalDataServer"

const knownEndpoints, usualEndpointBytes = 2048, 128

type document struct {
	ID                 string
	VerificationMethod []struct{ ID, Type, Controller, PublicKeyMultibase string }
	Service            []struct{ ID, Type, ServiceEndpoint string }
}

// readDocument fails only if the body is no DID document, such as the page of a site that is away.
func (c *Client) readDocument(did string, body []byte) (model.Identity, error) {
	var doc document
	switch err := decode(body, &doc); {
	case err == nil && doc.ID == "":
		return model.Unusable, errors.New("the answer is not a DID document")
	case err != nil || doc.ID != did:
		return model.Unusable, err
	}
	for _, service := range doc.Service {
		if doc.names(service.ID, "#atproto_pds") && service.Type == hostServiceType {
			if identity := c.identity(service.ServiceEndpoint, doc.key()); identity.Exists() {
				return identity, nil
			}
		}
	}
	return model.Unusable, nil
}

func (d *document) names(id, fragment string) bool { return id == fragment || id == d.ID+fragment }

// key returns the first valid signing key, or none.
func (d *document) key() sig.Key {
	for _, method := range d.VerificationMethod {
		if !d.names(method.ID, "#atproto") || method.Controller != d.ID {
			continue
		}
		var key sig.Key
		var err error
		if method.Type == "Multikey" {
			key, err = sig.ParseMultikey(method.PublicKeyMultibase)
		} else {
			key, err = sig.ParseLegacy(method.Type, method.PublicKeyMultibase)
		}
		if err == nil {
			return key
		}
	}
	return sig.Key{}
}

func (c *Client) identity(endpoint string, key sig.Key) model.Identity {
	host, known := c.endpoints.Peek(endpoint)
	if !known {
		host = c.hostOf(endpoint)
		if len(endpoint) <= usualEndpointBytes {
			c.endpoints.Add(endpoint, host)
		}
	}
	if host == "" || key.IsZero() {
		return model.Unusable
	}
	return model.Identity{Host: host, Key: key}
}

// hostOf takes the host of an endpoint, even of one that wrongly has a path. It is empty if there is none.
func (c *Client) hostOf(endpoint string) string {
	if u, err := url.Parse(endpoint); err == nil && u.Host != "" && u.User == nil {
		endpoint = u.Scheme + "://" + u.Host
	}
	if host, err := hostname.Normalize(endpoint, c.allowPrivate); err == nil {
		return host
	}
	return ""
}

// entry is one operation in the feed.
type entry struct {
	Change
	seq       int64 // 0 in the older format, which pages by time
	millis    int64 // 0 if it is unreadable, which only a feed with seqs can do without
	cid       string
	nullified bool  // a later entry overrules it
	order     int   // among the entries that a feedReader has taken
	cutBy     error // set on the last entry of a page that the relay did not read to its end
}

func (c *Client) readEntry(line []byte) (entry, error) {
	var exported struct {
		DID, CID  string
		Seq       int64
		CreatedAt string
		Nullified any // false, true, or the CID that overruled it
		Operation struct {
			Type                string
			VerificationMethods map[string]string
			Services            map[string]struct{ Type, Endpoint string }
			SigningKey, Service string
			Prev                string
		}
	}
	if err := decode(line, &exported); err != nil {
		return entry{}, err
	}
	var millis int64
	if created, err := time.Parse(time.RFC3339, exported.CreatedAt); err == nil {
		millis = created.UnixMilli()
	}
	if exported.DID == "" || exported.Seq <= 0 && millis == 0 {
		return entry{}, fmt.Errorf("%.80q is not an operation", line)
	}
	e := entry{
		Change: Change{DID: exported.DID, Identity: model.Unusable}, seq: exported.Seq, millis: millis, cid: exported.CID,
		nullified: exported.Nullified != nil && exported.Nullified != false,
	}
	op := &exported.Operation
	if op.Prev != "" {
		e.Amended = max(millis, 1)
	}
	switch service := op.Services["atproto_pds"]; {
	case op.Type == "plc_tombstone":
		e.Identity = model.Identity{}
	case op.Type == "create":
		key, _ := sig.ParseDIDKey(op.SigningKey)
		e.Identity = c.identity(op.Service, key)
	case op.Type == "plc_operation" && service.Type == hostServiceType:
		key, _ := sig.ParseDIDKey(op.VerificationMethods["atproto"])
		e.Identity = c.identity(service.Endpoint, key)
	}
	return e, nil
}

// decode leaves out values of another type than we expect: they belong to
// services and keys that are not ours.
func decode(text []byte, into any) error {
	err := json.Unmarshal(text, into)
	if _, otherType := errors.AsType[*json.UnmarshalTypeError](err); err != nil && !otherType {
		return fmt.Errorf("the answer is not JSON: %w", err)
	}
	return nil
}
