package network_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	comatproto "github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/identity"
	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/fxamacker/cbor/v2"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// The tests read the network as a relay would, and leave every judgement of its bytes to indigo.

const (
	patience = time.Minute
	syncPath = "/xrpc/com.atproto.sync."
)

func parse(t testing.TB, yaml string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(yaml))
	require.NoError(t, err)
	return s
}

func start(t testing.TB, yaml string, opts network.Options) *network.Network {
	t.Helper()
	opts.Dir = t.TempDir()
	n, err := network.Start(t.Context(), parse(t, yaml), opts)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.Close()) })
	return n
}

func get(url string) (status int, body []byte, err error) {
	response, err := http.Get(url)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

func getJSON[T any](t testing.TB, url string) (value T) {
	t.Helper()
	status, body, err := get(url)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, status, "%s: %s", url, body)
	require.NoError(t, json.Unmarshal(body, &value))
	return value
}

type stream struct {
	io.Reader
	net.Conn
}

func (s stream) Read(b []byte) (int, error) { return s.Reader.Read(b) }

func dial(t testing.TB, url string) stream {
	t.Helper()
	conn, buffered, _, err := ws.Dial(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
	if buffered != nil {
		return stream{buffered, conn}
	}
	return stream{conn, conn}
}

func subscribe(t testing.TB, host string, cursor uint64) stream {
	return dial(t, fmt.Sprintf("ws://%s%ssubscribeRepos?cursor=%d", host, syncPath, cursor))
}

func readFrame(r io.Reader) (f ws.Frame, err error) {
	if f.Header, err = ws.ReadHeader(r); err == nil {
		f.Payload, err = io.ReadAll(io.LimitReader(r, f.Header.Length))
	}
	return f, err
}

type message struct {
	kind string
	body []byte
	// Name is an #info's name, and Error an error's.
	Name, Error string
	Seq         uint64
}

func (s stream) next(t testing.TB) (m message) {
	t.Helper()
	data, err := wsutil.ReadServerBinary(s)
	require.NoError(t, err)
	var header struct{ T string }
	m.body, err = cbor.UnmarshalFirst(data, &header)
	require.NoError(t, err)
	require.NoError(t, cbor.Unmarshal(m.body, &m))
	m.kind = header.T
	return m
}

// replay returns a quiet host's whole window. A host sends a batch before its pong, so a pong with nothing before it marks the end.
func replay(t testing.TB, host string) (messages []message) {
	t.Helper()
	s := subscribe(t, host, 0)
	defer s.Close()
	for fresh := true; fresh; {
		require.NoError(t, wsutil.WriteClientMessage(s, ws.OpPing, nil))
		for fresh = false; ; fresh = true {
			f, err := readFrame(s)
			require.NoError(t, err)
			if f.Header.OpCode == ws.OpPong {
				break
			}
			messages = append(messages, stream{Reader: bytes.NewReader(ws.MustCompileFrame(f))}.next(t))
		}
	}
	return messages
}

func (m message) commit(t testing.TB) *comatproto.SyncSubscribeRepos_Commit {
	t.Helper()
	var commit comatproto.SyncSubscribeRepos_Commit
	require.NoError(t, commit.UnmarshalCBOR(bytes.NewReader(m.body)))
	return &commit
}

func resolve(t testing.TB, n *network.Network, did string) identity.Identity {
	t.Helper()
	url := n.DirectoryURL() + "/" + did
	var port int
	if _, err := fmt.Sscanf(did, "did:web:localhost%%3A%d", &port); err == nil {
		url = fmt.Sprintf("http://localhost:%d/.well-known/did.json", port)
	}
	document := getJSON[identity.DIDDocument](t, url)
	require.Equal(t, did, document.DID.String())
	return identity.ParseIdentity(&document)
}

func verifySignature(commit *repo.Commit, id identity.Identity) error {
	key, err := id.PublicKey()
	if err != nil {
		return err
	}
	return commit.VerifySignature(key)
}

func verifyCommit(ctx context.Context, msg *comatproto.SyncSubscribeRepos_Commit, id identity.Identity) error {
	if _, err := repo.VerifyCommitMessage(ctx, msg); err != nil {
		return err
	}
	commit, root, err := repo.LoadCommitFromCAR(ctx, bytes.NewReader(msg.Blocks))
	if err != nil {
		return err
	}
	if *root != cid.Cid(msg.Commit) {
		return errors.New("the envelope names another commit")
	}
	return verifySignature(commit, id)
}

// verifyExport checks that a CAR holds one whole signed repository, and returns its commit.
func verifyExport(ctx context.Context, car []byte, id identity.Identity) (*repo.Commit, error) {
	commit, loaded, err := repo.LoadRepoFromCAR(ctx, bytes.NewReader(car))
	if err != nil {
		return nil, err
	}
	if loaded.MST.IsPartial() {
		return nil, errors.New("the tree is incomplete")
	}
	missing := loaded.MST.Walk(func(_ []byte, record cid.Cid) error {
		_, err := loaded.RecordStore.Get(ctx, record)
		return err
	})
	return commit, errors.Join(missing, loaded.MST.Verify(), verifySignature(commit, id))
}

func revOf(text string) uint64 { return syntax.TID(text).Integer() }
