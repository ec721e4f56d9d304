package planned

import "reflect"

// LeftToLibrary lists the types within a message's for which there is no plan.
func LeftToLibrary(message any) []string { return new(newPlan(reflect.TypeOf(message), nil)).left() }

func (p *plan) left() (types []string) {
	if p.shape == other {
		return []string{p.of.String()}
	} else if p.elem != nil {
		return p.elem.left()
	}
	for _, f := range p.fields {
		types = append(types, f.left()...)
	}
	return types
}
