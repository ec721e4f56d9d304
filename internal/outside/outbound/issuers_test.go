package outbound

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type signer struct {
	*x509.Certificate
	key   *ecdsa.PrivateKey
	chain []*x509.Certificate // without the root
}

// issue makes a root if there is no parent.
func issue(t testing.TB, parent *signer, name string, edits ...func(*x509.Certificate)) *signer {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	made := &signer{key: key, Certificate: &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, BasicConstraintsValid: true, DNSNames: []string{name},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(100 * time.Hour),
	}}
	for _, edit := range edits {
		edit(made.Certificate)
	}
	if parent == nil {
		parent = made
	}
	der, err := x509.CreateCertificate(rand.Reader, made.Certificate, parent.Certificate, &key.PublicKey, parent.key)
	require.NoError(t, err)
	made.Certificate, err = x509.ParseCertificate(der)
	require.NoError(t, err)
	if parent != made {
		made.chain = append([]*x509.Certificate{made.Certificate}, parent.chain...)
	}
	return made
}

func authority(c *x509.Certificate) { c.IsCA, c.DNSNames = true, nil }

func (s *signer) pool() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(s.Certificate)
	return pool
}

func TestARememberedIntermediateChangesNoVerdict(t *testing.T) {
	edits := map[string]func(*x509.Certificate){
		"plain":       func(*x509.Certificate) {},
		"expires":     func(c *x509.Certificate) { c.NotAfter = time.Now().Add(time.Hour) },
		"is new":      func(c *x509.Certificate) { c.NotBefore = time.Now().Add(-time.Minute) },
		"permits":     func(c *x509.Certificate) { c.PermittedDNSDomains = []string{"first.test"} },
		"excludes":    func(c *x509.Certificate) { c.ExcludedDNSDomains = []string{"second.test"} },
		"for clients": func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} },
		"short path":  func(c *x509.Certificate) { c.MaxPathLenZero = c.IsCA },
	}
	accepted := map[bool]int{}
	for name, edit := range edits {
		for level := range 4 {
			var at [4][]func(*x509.Certificate)
			at[level] = append(at[level], edit)
			authorityAt := func(level int) []func(*x509.Certificate) {
				return append([]func(*x509.Certificate){authority}, at[level]...)
			}
			root := issue(t, nil, "root", authorityAt(0)...)
			lower := issue(t, issue(t, root, "upper", authorityAt(1)...), "lower", authorityAt(2)...)
			forged := issue(t, issue(t, nil, "lower", authority), "second.test")
			forged.chain = append(forged.chain, lower.chain...)
			first, s, between := issue(t, lower, "first.test"), issuers{roots: root.pool()}, lower.pool()
			between.AddCert(lower.chain[1])
			for _, leaf := range []*signer{first, issue(t, lower, "second.test", at[3]...), forged, issue(t, first, "second.test"), lower} {
				for _, host := range []string{"first.test", "second.test"} {
					for _, later := range []time.Duration{0, 2 * time.Hour, -10 * time.Minute} {
						now := time.Now().Add(later)
						_, want := leaf.Verify(x509.VerifyOptions{DNSName: host, CurrentTime: now, Roots: s.roots, Intermediates: between})
						require.Equal(t, want == nil, s.verify(leaf.chain, host, now) == nil, "%s at level %d, %s, %s later: %v", name, level, host, later, want)
						accepted[want == nil]++
					}
				}
			}
			if s.roots = x509.NewCertPool(); name == "plain" {
				require.NoError(t, s.verify(first.chain, "first.test", time.Now()), "the root is not consulted again")
			}
		}
	}
	require.Greater(t, min(accepted[true], accepted[false]), 50)
}

func serveChain(t testing.TB) (*httptest.Server, *x509.CertPool) {
	root := issue(t, nil, "root", authority)
	leaf := issue(t, issue(t, root, "intermediate", authority), "pds.example.com")
	server := httptest.NewUnstartedServer(upgrading(func(conn net.Conn) {}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{leaf.Raw, leaf.chain[1].Raw}, PrivateKey: leaf.key}}}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server, root.pool()
}

func TestAStreamNeedsATrustedCertificateForItsHost(t *testing.T) {
	server, roots := serveChain(t)
	client := New(Config{Dial: dialOnly(server), TLS: &tls.Config{RootCAs: roots}})
	stream, err := client.Subscribe(t.Context(), "pds.example.com", 0)
	require.NoError(t, err)
	stream.Close()
	_, err = client.Subscribe(t.Context(), "other.example.com", 0)
	require.ErrorContains(t, err, "certificate is valid for pds.example.com")
	_, err = client.OpenSocket(t.Context(), "https://:443")
	require.ErrorContains(t, err, "ServerName")
	_, err = New(Config{Dial: dialOnly(server)}).Subscribe(t.Context(), "pds.example.com", 0)
	require.ErrorContains(t, err, "unknown authority")
}

// BenchmarkDial includes the server's half.
func BenchmarkDial(b *testing.B) {
	server, roots := serveChain(b)
	client := New(Config{Dial: dialOnly(server), TLS: &tls.Config{RootCAs: roots}})
	b.ReportAllocs()
	for b.Loop() {
		stream, err := client.Subscribe(b.Context(), "pds.example.com", 0)
		require.NoError(b, err)
		stream.Close()
	}
}
