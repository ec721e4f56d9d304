package archive

import (
	"context"
	"errors"
	"fmt"
)

// This file has what only the data of earlier releases needs.

// sixthRulings is the name under which the sixth release kept all of them.
const sixthRulings = "all"

// IsMutable reports an object from before Version8. Its name gives only its branch, and a late upload can write over it.
func (o RulingsObject) IsMutable() bool { return o.digest == "" }

// MutableRulings names the objects that a branch may have from before Version8, for a reader with no listing.
func MutableRulings(branch uint64) []RulingsObject {
	objects := []RulingsObject{{Name: mutableName(branch), Branch: branch}}
	if branch == 0 {
		objects = append(objects, RulingsObject{Name: sixthRulings})
	}
	return objects
}

func mutableName(branch uint64) string { return fmt.Sprintf("%016x", branch) }

// CloseRulings writes over the objects in which earlier releases kept the common branch's rulings.
func (a *Archive) CloseRulings(ctx context.Context, data []byte) (err error) {
	for _, o := range MutableRulings(0) {
		err = errors.Join(err, a.Bucket.Put(ctx, a.rulingsFolder()+o.Name, data))
	}
	return err
}
