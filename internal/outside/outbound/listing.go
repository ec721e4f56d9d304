package outbound

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
)

// maxListed is as many real entries as a page's bytes hold, since a host may list all that it has at once.
const maxListed = maxPage / 128

// listing is the accounts of a page. They are counted as they are decoded, since each takes far more memory than text.
type listing []Repo

func (l *listing) UnmarshalJSON(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if first, err := decoder.Token(); first == nil || err != nil {
		return err
	} else if first != json.Delim('[') {
		return errors.New("repos is not a list")
	}
	for decoder.More() {
		if len(*l) == maxListed {
			return fmt.Errorf("%w: over %d accounts, where %s were asked for", ErrTooLarge, maxListed, pageSize)
		}
		var listed repoJSON
		if err := decoder.Decode(&listed); err != nil {
			return err
		}
		*l = append(*l, listed.repo())
	}
	return nil
}
