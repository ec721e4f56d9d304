package plc

import (
	"encoding/json"
	"fmt"
	"strconv"

	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/network/dagcbor"
	"driftwood.example/driftwood/internal/sim/network/keys"
)

// legacyEvery is how rare the older form of key is among documents.
const legacyEvery = 16

// Identity is what the directory says about an account.
type Identity struct {
	DID string
	Key keys.Key
	// Host is NAME:PORT, and empty for a tombstone.
	Host string
	TLS  bool
	// Path follows the host in its endpoint, as in some real documents. The host still answers at its root.
	Path string
}

func (id Identity) endpoint() string { return certs.URL(id.Host, id.TLS) + id.Path }

// Handle returns an account's handle. Nothing resolves it.
func Handle(account uint32) string {
	return "user" + strconv.FormatUint(uint64(account), 10) + ".sim.test"
}

// Document returns the DID document, ready to encode as JSON.
func (id Identity) Document(ring *keys.Ring) any {
	method := map[string]string{"id": id.DID + "#atproto", "controller": id.DID}
	if id.Key.Account%legacyEvery == legacyEvery-1 {
		method["id"] = "#atproto"
		method["type"], method["publicKeyMultibase"] = ring.Legacy(id.Key)
	} else {
		method["type"], method["publicKeyMultibase"] = "Multikey", ring.Multikey(id.Key)
	}
	return map[string]any{
		"@context":           []string{"https://www.w3.org/ns/did/v1", "https://w3id.org/security/multikey/v1"},
		"id":                 id.DID,
		"alsoKnownAs":        []string{"at://" + Handle(id.Key.Account)},
		"verificationMethod": []any{method},
		"service":            []any{map[string]string{"id": "#atproto_pds", "type": "AtprotoPersonalDataServer", "serviceEndpoint": id.endpoint()}},
	}
}

// operation has the fields of a real one, but is neither signed nor linked to the one before: a relay trusts its directory.
type operation struct {
	Type         string   `json:"type"`
	RotationKeys []string `json:"rotationKeys,omitempty"`
	Methods      struct {
		Atproto string `json:"atproto"`
	} `json:"verificationMethods,omitzero"`
	AlsoKnownAs []string `json:"alsoKnownAs,omitempty"`
	Services    struct {
		PDS struct {
			Type     string `json:"type"`
			Endpoint string `json:"endpoint"`
		} `json:"atproto_pds"`
	} `json:"services,omitzero"`
	Prev *string `json:"prev"`
	Sig  string  `json:"sig"`
}

// exportLine returns one entry of the change feed, or with no seq, of an audit log.
func (c change) exportLine(ring *keys.Ring, seq uint64) []byte {
	id, op := c.Identity, operation{Type: "plc_tombstone"}
	if c.amends {
		op.Prev = new(dagcbor.Sum([]byte(id.DID)).String())
	}
	if id.Host != "" {
		op.Type, op.Methods.Atproto = "plc_operation", "did:key:"+ring.Multikey(id.Key)
		op.RotationKeys, op.AlsoKnownAs = []string{op.Methods.Atproto}, []string{"at://" + Handle(id.Key.Account)}
		op.Services.PDS.Type, op.Services.PDS.Endpoint = "AtprotoPersonalDataServer", id.endpoint()
	}
	line, err := json.Marshal(struct {
		Type      string    `json:"type"`
		DID       string    `json:"did"`
		Operation operation `json:"operation"`
		CID       string    `json:"cid"`
		CreatedAt string    `json:"createdAt"`
		Seq       uint64    `json:"seq,omitempty"`
	}{"sequenced_op", id.DID, op, dagcbor.Sum(strconv.AppendUint([]byte(id.DID), seq, 10)).String(), c.at.UTC().Format("2006-01-02T15:04:05.000Z"), seq})
	if err != nil {
		panic(fmt.Sprintf("plc: strings and numbers did not encode: %v", err))
	}
	return line
}
