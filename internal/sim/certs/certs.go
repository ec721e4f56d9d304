// Package certs is the simulator's certificate authority. Its keys are fixed, so machines agree on it without copying a file.
// They are therefore public: nothing but a relay under test may trust it.
package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// signer is a certificate with its key.
type signer struct {
	*x509.Certificate
	key *ecdsa.PrivateKey
}

// issue signs a certificate, whose key follows from its name. With no parent it signs itself.
func issue(template *x509.Certificate, name string, parent *signer) (*signer, error) {
	scalar := sha256.Sum256([]byte(name))
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	if err != nil {
		return nil, err
	}
	template.Subject, template.BasicConstraintsValid = pkix.Name{CommonName: name}, true
	// The dates allow for any fault of a clock.
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
	if parent == nil {
		parent = &signer{template, key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent.Certificate, &key.PublicKey, parent.key)
	if err != nil {
		return nil, fmt.Errorf("issue the certificate of %s: %w", name, err)
	}
	certificate, err := x509.ParseCertificate(der)
	return &signer{certificate, key}, err
}

// authorities returns the root and an intermediate, so that a client checks as many signatures as on the public network.
var authorities = sync.OnceValues(func() (root, intermediate *signer) {
	authority := func(name string, parent *signer) *signer {
		made, err := issue(&x509.Certificate{IsCA: true, KeyUsage: x509.KeyUsageCertSign}, name, parent)
		if err != nil {
			panic(fmt.Sprintf("certs: a fixed authority was refused: %v", err))
		}
		return made
	}
	root = authority("driftsim root, for tests only", nil)
	return root, authority("driftsim intermediate", root)
})

// Leaf returns a server's chain for a name or an IP address, and for loopback.
func Leaf(name string) (tls.Certificate, error) {
	template := &x509.Certificate{KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	for _, name := range []string{name, "localhost", "127.0.0.1"} {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	_, intermediate := authorities()
	leaf, err := issue(template, name, intermediate)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.Certificate{Certificate: [][]byte{leaf.Raw, intermediate.Raw}, PrivateKey: leaf.key}, nil
}

// Server returns settings with a certificate of their own, since a client keeps only one copy of any that servers share.
func Server(name string) *tls.Config {
	leaf := sync.OnceValues(func() (*tls.Certificate, error) {
		leaf, err := Leaf(name)
		return &leaf, err
	})
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return leaf() }}
}

// Client returns settings that verify a server against the simulator's root and the system's.
func Client() *tls.Config { return &tls.Config{RootCAs: roots()} }

var roots = sync.OnceValue(func() *x509.CertPool {
	pool, err := x509.SystemCertPool()
	if err != nil {
		pool = x509.NewCertPool() // a machine without roots can still run a simulation
	}
	root, _ := authorities()
	pool.AddCert(root.Certificate)
	return pool
})

// URL returns the address of a server at NAME:PORT.
func URL(address string, secure bool) string {
	if secure {
		return "https://" + address
	}
	return "http://" + address
}

// Files are what a relay needs: Root for SSL_CERT_FILE, and a Chain and Key of its own.
type Files struct{ Root, Chain, Key string }

// Write puts the files for a relay of this name into a folder that exists.
func Write(dir, name string) (Files, error) {
	leaf, err := Leaf(name)
	if err != nil {
		return Files{}, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(leaf.PrivateKey)
	if err != nil {
		return Files{}, err
	}
	root, _ := authorities()
	files := Files{filepath.Join(dir, "root.pem"), filepath.Join(dir, "chain.pem"), filepath.Join(dir, "key.pem")}
	return files, errors.Join(
		writePEM(files.Root, "CERTIFICATE", root.Raw), writePEM(files.Chain, "CERTIFICATE", leaf.Certificate...), writePEM(files.Key, "PRIVATE KEY", key))
}

func writePEM(path, kind string, blocks ...[]byte) error {
	var text []byte
	for _, block := range blocks {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: block})...)
	}
	return os.WriteFile(path, text, 0o600)
}

// Flags returns the flags that make a relay speak TLS to the simulator's hosts and consumers.
func (f Files) Flags() []string {
	return []string{"--private-hosts-tls", "--tls-cert", f.Chain, "--tls-key", f.Key}
}

// Env returns the variable that makes a program trust the simulator.
func (f Files) Env() string { return "SSL_CERT_FILE=" + f.Root }
