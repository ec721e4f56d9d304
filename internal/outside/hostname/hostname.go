// Package hostname gives each host one spelling. It checks syntax alone, and
// never resolves a name: what a name leads to is checked when it is dialled.
package hostname

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"golang.org/x/net/idna"

	"golang.org/x/net/publicsuffix"
)

// maxText leaves room for the longest DNS name in any script, with a scheme and a port.
const maxText = 1024

var defaultPorts = map[string]string{"https": "443", "wss": "443", "http": "80", "ws": "80"}

// names maps as browsers do. Hyphens are left to the check of domain syntax.
var names = idna.New(idna.MapForLookup(), idna.BidiRule(), idna.CheckHyphens(false))

// Normalize turns a host, as a person types it or a DID document names it, into
// its one spelling: lower-case ASCII with no scheme.
//
// A public host is a domain name, and is reached over TLS on port 443. With
// allowPrivate, NAME:PORT is valid too, and is reached as URL says.
func Normalize(text string, allowPrivate bool) (string, error) {
	host, err := normalize(strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")), allowPrivate)
	if err != nil {
		return "", fmt.Errorf("invalid host %.80q: %w", text, err)
	}
	return host, nil
}

func normalize(text string, allowPrivate bool) (string, error) {
	u, err := parse(text)
	if err != nil {
		return "", err
	}
	name, err := names.ToASCII(u.Hostname())
	if err != nil {
		return "", errors.New("a name may hold only letters, digits, inner hyphens and dots")
	}
	name = strings.TrimSuffix(name, ".")
	port := defaultPorts[u.Scheme]
	if u.Port() != "" {
		number, err := strconv.ParseUint(u.Port(), 10, 16)
		if err != nil || number == 0 {
			return "", errors.New("a port is a number from 1 to 65535")
		}
		port = strconv.FormatUint(number, 10)
	}
	switch {
	case isDomain(name) && port == defaultPorts[u.Scheme]:
		return name, nil
	case !isDomain(name+".test") || (endsInNumber(name) && !isIPv4(name)):
		return "", errors.New("it is neither a domain name nor an IPv4 address")
	case !allowPrivate:
		return "", errors.New("a public host is a domain name with no port, such as pds.example.com; others need --allow-private-hosts")
	case u.Port() == "" && port == "443":
		return "", errors.New("a local host needs a port, as in localhost:2583")
	}
	return net.JoinHostPort(name, port), nil
}

func parse(text string) (*url.URL, error) {
	if text == "" || len(text) > maxText {
		return nil, fmt.Errorf("it must have 1 to %d characters", maxText)
	}
	if !strings.Contains(text, "://") {
		text = "https://" + text
	}
	u, err := url.Parse(text)
	switch {
	case err != nil:
		return nil, errors.Unwrap(err)
	case defaultPorts[u.Scheme] == "":
		return nil, errors.New("the scheme must be https, http, wss or ws")
	case u.User != nil || strings.Trim(u.Path, "/") != "" || u.RawQuery != "" || u.Fragment != "":
		return nil, errors.New("leave out any user name, path or query")
	}
	return u, nil
}

func isDomain(name string) bool {
	_, err := syntax.ParseHandle(name)
	return err == nil
}

// endsInNumber catches the other spellings of an address, such as 127.1 and 0x7f000001.
func endsInNumber(name string) bool {
	last := name[strings.LastIndexByte(name, '.')+1:]
	return strings.HasPrefix(last, "0x") || strings.Trim(last, "0123456789") == ""
}

func isIPv4(name string) bool {
	addr, err := netip.ParseAddr(name)
	return err == nil && addr.Is4()
}

// IsPrivate reports whether a normalised host has a port.
func IsPrivate(host string) bool { return strings.Contains(host, ":") }

// URL returns the address of a normalised host, with no final slash. A private one speaks plain HTTP, unless privateTLS is set.
func URL(host string, privateTLS bool) string {
	if IsPrivate(host) && !privateTLS {
		return "http://" + host
	}
	return "https://" + host
}

// Under reports whether a host is the domain or one of its subdomains, on any
// port. Both are normalised. A domain with a port matches that port alone.
func Under(host, domain string) bool {
	if !IsPrivate(domain) {
		host, _, _ = strings.Cut(host, ":")
	}
	return host == domain || strings.HasSuffix(host, "."+domain)
}

// Domain is the registered domain of a normalised host, under which its owner can make any number of names.
// Where there is none, as for an address, it is the host without its port.
func Domain(host string) string {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	if domain, err := publicsuffix.EffectiveTLDPlusOne(host); err == nil {
		return domain
	}
	return host
}

// RelayURL reads another relay's address as people type it. A public name always gets TLS, since a password may be sent there.
func RelayURL(text string) (string, error) {
	text, _, _ = strings.Cut(strings.TrimSpace(text), "/xrpc/")
	name, err := Normalize(text, true)
	scheme, _, _ := strings.Cut(strings.ToLower(text), ":")
	return URL(name, scheme == "https" || scheme == "wss"), err
}
