package archive

import (
	"context"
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

// ReplaceRulings is for a cluster below Version8, and writes over a branch's one object.
// Branch 0 has a second, for the rulings that the sixth release knew.
func (a *Archive) ReplaceRulings(ctx context.Context, branch uint64, sixth bool, data []byte) error {
	name := mutableName(branch)
	if sixth {
		name = sixthRulings
	}
	return a.Bucket.Put(ctx, a.rulingsFolder()+name, data)
}
