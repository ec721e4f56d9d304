package filter

import (
	"hash/maphash"
	"iter"
)

// A Term is a hash of one fact about a message: its author, a subject, its topic or a prefix of that. Two facts may share one.
type Term uint32

// AuthorTerm takes a shard key.
func AuthorTerm(key uint32) Term { return Term(key) }

// SubjectTerm takes a shard key.
func SubjectTerm(key uint32) Term { return Term(^key) }

var seed = maphash.MakeSeed()

func textTerm(text string) Term { return Term(maphash.String(seed, text)) }

// TopicTerms yields those of a jetstream.Event's Topic, and of its prefixes.
func TopicTerms(topic string) iter.Seq[Term] {
	return func(yield func(Term) bool) {
		for i := range len(topic) {
			if (topic[i] == '.' || i == len(topic)-1) && !yield(textTerm(topic[:i+1])) {
				return
			}
		}
	}
}

// TermsSuffice reports whether it wants every message that has one of its Terms, of which it has some, unless hashes collide.
func (f *Filter) TermsSuffice() bool {
	return f.DIDs() == 0 && f.maxSize == 0 && (f.subjects.Len() > 0) != (f.Collections() > 0)
}

// Terms returns terms of which every wanted message has at least one, or none if the filter is too wide for that.
func (f *Filter) Terms() (terms []Term) {
	for _, key := range f.authors.keys {
		terms = append(terms, AuthorTerm(key))
	}
	switch {
	case len(terms) > 0:
		return terms
	case f.subjects.Len() > 0:
		for _, key := range f.subjects.keys {
			terms = append(terms, SubjectTerm(key))
		}
	case f.Collections() > 0:
		for collection := range f.collections {
			terms = append(terms, textTerm(collection))
		}
		for _, prefix := range f.prefixes {
			terms = append(terms, textTerm(prefix))
		}
	case f.wantsKind("commit"):
		return nil
	}
	for _, kind := range otherKinds {
		if f.wantsKind(kind) {
			terms = append(terms, textTerm("#"+kind))
		}
	}
	return terms
}
