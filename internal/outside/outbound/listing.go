package outbound

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// maxListed is as many real entries as a page's bytes hold, since a host may list all that it has at once.
const maxListed = maxPage / 128

// listing is the accounts of a page. They are counted as they are decoded, since each takes far more memory than text.
type listing []Repo

// UnmarshalJSONFrom reads them in the same pass as the rest of the page.
func (l *listing) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if first, err := decoder.ReadToken(); err != nil || first.Kind() == jsontext.KindNull {
		return err
	} else if first.Kind() != jsontext.KindBeginArray {
		return errors.New("repos is not a list")
	}
	for listed := new(repoJSON); decoder.PeekKind() != jsontext.KindEndArray; *listed = (repoJSON{}) {
		if len(*l) == maxListed {
			return fmt.Errorf("%w: over %d accounts, where %s were asked for", ErrTooLarge, maxListed, pageSize)
		}
		if err := json.UnmarshalDecode(decoder, listed); err != nil {
			return err
		}
		*l = append(*l, listed.repo())
	}
	_, err := decoder.ReadToken()
	return err
}
