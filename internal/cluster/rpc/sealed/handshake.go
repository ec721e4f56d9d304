// Package sealed carries the records of a TLS 1.3 connection (RFC 8446, section 5) once package tls has made the handshake.
// That package reads 16 KiB at a time, and copies each byte twice more than is needed (journal/fewer-wake-ups.md).
//
// It is only for peers that run this program. Those send no tickets and never update their keys, so either ends the connection.
package sealed

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"
)

// Side is an end of the handshake.
type Side struct {
	begin         func(net.Conn, *tls.Config) *tls.Conn
	writes, reads string // the labels of its secrets in a key log
}

// The two sides.
var (
	Client = Side{tls.Client, "CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"}
	Server = Side{tls.Server, Client.reads, Client.writes}
)

// Handshake also returns the protocol that was agreed. After an error the caller closes the socket.
func (s Side) Handshake(ctx context.Context, socket *net.TCPConn, config *tls.Config) (_ *Conn, protocol string, _ error) {
	secrets := keyLog{}
	config = config.Clone()
	config.KeyLogWriter, config.MinVersion, config.SessionTicketsDisabled = secrets, tls.VersionTLS13, true
	secure := s.begin(&recordByRecord{Conn: socket}, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, "", err
	}
	state := secure.ConnectionState()
	raw, rawErr := socket.SyscallConn()
	out, outErr := newKey(state.CipherSuite, secrets[s.writes])
	in, inErr := newKey(state.CipherSuite, secrets[s.reads])
	if err := errors.Join(rawErr, outErr, inErr); err != nil {
		return nil, "", err
	}
	return &Conn{socket: socket, raw: raw, sending: sending{key: out}, receiving: receiving{key: in}}, state.NegotiatedProtocol, nil
}

// keyLog has the secrets by their labels. Package tls writes one line at a time.
type keyLog map[string][]byte

func (secrets keyLog) Write(line []byte) (n int, err error) {
	if words := strings.Fields(string(line)); len(words) == 3 {
		secrets[words[0]], err = hex.DecodeString(words[2])
	}
	return len(line), err
}

// recordByRecord keeps package tls from reading beyond the handshake's last record.
type recordByRecord struct {
	net.Conn
	header bytes.Reader
	left   int // of the present record's body
}

func (r *recordByRecord) Read(p []byte) (int, error) {
	if r.header.Len() == 0 && r.left == 0 {
		header := make([]byte, headerSize)
		if _, err := io.ReadFull(r.Conn, header); err != nil {
			return 0, err
		}
		r.header.Reset(header)
		r.left = bodySize(header)
	}
	if r.header.Len() > 0 {
		return r.header.Read(p)
	}
	n, err := r.Conn.Read(p[:min(len(p), r.left)])
	r.left -= n
	return n, err
}

// key protects the records of one direction.
type key struct {
	cipher.AEAD
	iv, nonce [12]byte
	records   uint64
}

// newKey follows section 7.3. It knows the two suites that package tls chooses for itself.
func newKey(suite uint16, secret []byte) (k key, err error) {
	expand := func(label string, size int) []byte {
		info := append([]byte{0, byte(size), byte(len("tls13 " + label))}, "tls13 "+label+"\x00"...)
		material, _ := hkdf.Expand(sha256.New, secret, string(info), size) // it fails only for a size or a secret that is absurd
		return material
	}
	switch {
	case len(secret) != sha256.Size:
		return k, fmt.Errorf("the handshake gave no secret that suits %s", tls.CipherSuiteName(suite))
	case suite == tls.TLS_CHACHA20_POLY1305_SHA256:
		k.AEAD, err = chacha20poly1305.New(expand("key", chacha20poly1305.KeySize))
	default:
		block, _ := aes.NewCipher(expand("key", 16)) // it fails only for another size
		k.AEAD, err = cipher.NewGCM(block)
	}
	k.iv = [12]byte(expand("iv", len(k.iv)))
	return k, err
}

// nextNonce follows section 5.3. The result is valid until the next call.
func (k *key) nextNonce() []byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.records)
	k.records++
	return k.nonce[:]
}
