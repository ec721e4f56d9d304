package network

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/network/plc"
	"driftwood.example/driftwood/internal/sim/record"
)

const maxPublishBytes = 4096

// partClient keeps enough idle connections for a burst of migrations, and takes no proxy from the environment.
var partClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, TLSClientConfig: certs.Client()}}

// ownHandler serves the part's own port. The directory's misbehaviour does not affect the paths under /sim/.
func (n *Network) ownHandler() http.Handler {
	mux := http.NewServeMux()
	// A failed write means that the client has left, or will see the answer cut short.
	mux.HandleFunc("GET /sim/ledger", func(w http.ResponseWriter, _ *http.Request) { _ = n.Ledger().Write(w) })
	mux.HandleFunc("POST /sim/holdings", n.serveHoldings)
	if n.opts.Control != nil {
		mux.Handle("/control/", n.opts.Control)
	}
	if n.directory != nil {
		mux.HandleFunc("POST /sim/publish", n.servePublish)
		mux.Handle("/", n.directory)
	}
	return mux
}

func (n *Network) servePublish(w http.ResponseWriter, r *http.Request) {
	var id plc.Identity
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxPublishBytes)).Decode(&id); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if err := n.directory.Publish(r.Context(), id); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// publish returns once the directory, in whichever part, has published the identity.
func (n *Network) publish(ctx context.Context, id plc.Identity) error {
	id.TLS = n.scenario.Network.TLS
	if strings.HasPrefix(id.DID, "did:web:") {
		n.store.PublishWeb(id)
		return nil
	}
	if n.directory != nil {
		return n.directory.Publish(ctx, id)
	}
	body, err := json.Marshal(id)
	if err != nil {
		return err
	}
	_, err = call(ctx, http.MethodPost, n.DirectoryURL()+"/sim/publish", body, io.ReadAll)
	return err
}

// FetchLedger gets the ledger of the part at NAME:PORT.
func FetchLedger(ctx context.Context, part string, secure bool) (*record.Ledger, error) {
	at, err := parseAddress(part)
	if err != nil {
		return nil, err
	}
	ledger, err := call(ctx, http.MethodGet, certs.URL(at.String(), secure)+"/sim/ledger", nil, record.Read)
	if err != nil {
		return nil, fmt.Errorf("fetch the ledger of %s: %w", part, err)
	}
	return ledger, nil
}

func call[T any](ctx context.Context, method, url string, body []byte, decode func(io.Reader) (T, error)) (none T, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return none, err
	}
	response, err := partClient.Do(request)
	if err != nil {
		return none, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return none, fmt.Errorf("%s %s: %s", method, request.URL, response.Status)
	}
	return decode(response.Body)
}
