package harness

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// Call makes an XRPC request: a GET if body is nil, else a POST of a CAR ([]byte) or of JSON.
// The answer goes into out: as it is for a *[]byte, not at all for nil, else as JSON.
func Call(t *testing.T, server, authorization, method string, body, out any) error {
	t.Helper()
	verb, contentType := http.MethodPost, "application/vnd.ipld.car"
	payload, isCAR := body.([]byte)
	if body == nil {
		verb = http.MethodGet
	} else if !isCAR {
		var err error
		payload, err = json.Marshal(body)
		require.NoError(t, err)
		contentType = "application/json"
	}
	request, err := http.NewRequestWithContext(t.Context(), verb, server+"/xrpc/"+method, bytes.NewReader(payload))
	require.NoError(t, err)
	if len(payload) > 0 {
		request.Header.Set("Content-Type", contentType)
	}
	if authorization != "" {
		request.Header.Set("Authorization", authorization)
	}
	response, err := (&http.Client{Timeout: Patience}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	switch raw, wantsRaw := out.(*[]byte); {
	case err != nil:
	case response.StatusCode != http.StatusOK:
		err = fmt.Errorf("%s answered %d: %s", method, response.StatusCode, answer)
	case wantsRaw:
		*raw = answer
	case out != nil:
		err = json.Unmarshal(answer, out)
	}
	return err
}
