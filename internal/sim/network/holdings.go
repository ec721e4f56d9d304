package network

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/record"
)

func (n *Network) serveHoldings(w http.ResponseWriter, r *http.Request) {
	var asked, answered []record.Holding
	if err := json.NewDecoder(r.Body).Decode(&asked); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	for _, holding := range asked {
		if n.store.Answer(&holding) {
			answered = append(answered, holding)
		}
	}
	_ = json.NewEncoder(w).Encode(answered) // the client sees an answer that is cut short
}

// FetchHoldings gets those answers that the part at NAME:PORT has.
func FetchHoldings(ctx context.Context, part string, secure bool, asked []record.Holding) ([]record.Holding, error) {
	body, err := json.Marshal(asked)
	if err != nil {
		return nil, err
	}
	return call(ctx, http.MethodPost, certs.URL(part, secure)+"/sim/holdings", body, func(r io.Reader) (answered []record.Holding, err error) {
		err = json.NewDecoder(r).Decode(&answered)
		return answered, err
	})
}
