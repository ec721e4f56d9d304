package sealed

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newConfig(t *testing.T) *tls.Config {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.NewChaCha8([32]byte{}), &x509.Certificate{}, &x509.Certificate{}, public, private)
	require.NoError(t, err)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}, ClientAuth: tls.RequireAnyClientCert,
		InsecureSkipVerify: true, SessionTicketsDisabled: true, MinVersion: tls.VersionTLS13,
	}
}

func sockets(t *testing.T) (near, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	near, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	far, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

// The other end is package tls, as in a node of the release before. It greets at once, and then echoes.
func TestItSpeaksWithPackageTLS(t *testing.T) {
	for _, sides := range [][2]Side{{Client, Server}, {Server, Client}} {
		near, far := sockets(t)
		require.NoError(t, near.SetWriteBuffer(32<<10))
		config, random := newConfig(t), rand.New(rand.NewPCG(1, 1))
		go func() {
			theirs := sides[1].begin(far, config)
			_, _ = io.Copy(theirs, io.MultiReader(bytes.NewReader([]byte("hello")), theirs))
		}()
		ours, _, err := sides[0].Handshake(t.Context(), near, config)
		require.NoError(t, err)

		sent := make([]byte, 4<<20) // with runs of zeros, which padding is made of
		for i := 0; i < len(sent); i += 1 + random.IntN(3) {
			sent[i] = byte(random.Uint32())
		}
		go func() {
			random := rand.New(rand.NewPCG(2, 2))
			for rest := sent; len(rest) > 0; {
				n, _ := ours.Write(rest[:min(len(rest), []int{mostPlain, random.IntN(1 << random.IntN(19))}[random.IntN(2)])])
				if rest = rest[n:]; (len(rest) == 0 || random.IntN(2) == 0) && !ours.TrySend() {
					assert.NoError(t, ours.Send())
				}
			}
		}()
		for rest := append([]byte("hello"), sent...); len(rest) > 0; {
			into := make([]byte, 1+random.IntN(1<<random.IntN(17)))
			n, err := ours.Read(into)
			require.NoError(t, err)
			require.True(t, bytes.Equal(rest[:n], into[:n]))
			rest = rest[n:]
		}
		far.Close()
		_, err = ours.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestRecordsThatWereTamperedWithAreRefused(t *testing.T) {
	for _, suite := range []uint16{tls.TLS_AES_128_GCM_SHA256, tls.TLS_CHACHA20_POLY1305_SHA256} {
		newTestKey := func() key {
			k, err := newKey(suite, make([]byte, sha256.Size))
			require.NoError(t, err)
			return k
		}
		sender := Conn{sending: sending{key: newTestKey()}}
		for _, word := range []string{"one", "two"} {
			_, _ = sender.Write([]byte(word))
			sender.sending.seal()
		}
		wire := *sender.sending.buffer
		first, second := wire[:len(wire)/2], wire[len(wire)/2:]
		read := func(wire []byte) (string, error) {
			near, far := sockets(t)
			_, err := far.Write(wire)
			require.NoError(t, err)
			far.Close()
			raw, _ := near.SyscallConn()
			got, err := io.ReadAll(&Conn{socket: near, raw: raw, receiving: receiving{key: newTestKey()}})
			return string(got), err
		}

		got, err := read(wire)
		require.NoError(t, err)
		require.Equal(t, "onetwo", got)
		got, err = read(slices.Concat(first, first))
		require.ErrorIs(t, err, errForged)
		require.Equal(t, "one", got)
		_, err = read(second)
		require.ErrorIs(t, err, errForged)
		for i := range second {
			changed := slices.Clone(wire)
			changed[len(first)+i] ^= 1
			got, _ = read(changed)
			require.Equal(t, "one", got, "byte %d", i)
		}
	}
}
