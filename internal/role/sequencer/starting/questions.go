package starting

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/moderation"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/hold"
	"driftwood.example/driftwood/internal/system/wait"
)

// A relay that was moved and then lost, and a copy on which someone tried a redaction, leave the same branch in the archive.
// Only an operator knows which it was, so a state that has gone back asks about each branch's rulings that it lacks.

const (
	// shownSubjects is how many of each action a question lists.
	shownSubjects = 1000
	// branchesRetry is how often a leader that was started without the archive tries it again.
	branchesRetry = 10 * time.Second
)

// question is some rulings of another branch that the state lacks, in order. It has at least one.
type question struct {
	branch   uint64
	rulings  []model.Ruling
	rejected bool
}

// decidesNothing spares the operator a question about rows of the audit alone, which every trial leaves.
func (q question) decidesNothing() bool {
	return !slices.ContainsFunc(q.rulings, func(r model.Ruling) bool { return r.Kind != model.RuledAct })
}

func (q question) describe() control.Question {
	name := model.BranchEnd{Branch: q.branch, Last: q.rulings[len(q.rulings)-1].Stamp}
	described := control.Question{Name: name, Rejected: q.rejected, Counts: map[string]int{}}
	list := func(action, subject string) {
		if described.Counts[action]++; described.Counts[action] <= shownSubjects {
			described.Rulings = append(described.Rulings, control.RuledSubject{Action: action, Subject: subject})
		}
	}
	redacted := map[string]bool{} // a large host takes several rulings
	for _, r := range q.rulings {
		if r.Kind == model.RuledRedaction && r.Host != "" && !redacted[r.Host] { // that erases its shelf, even with no account
			redacted[r.Host] = true
			list("redact host", r.Host)
		}
		action := r.Action()
		if isStandIn(r) {
			action = "runs that are missing from the bucket"
		}
		for _, subject := range r.Subjects {
			list(action, subject)
		}
	}
	return described
}

// text names no subject, since health is public.
func (q question) text() string {
	described := q.describe()
	var counts []string
	for _, action := range slices.Sorted(maps.Keys(described.Counts)) {
		counts = append(counts, fmt.Sprintf("%s: %d", action, described.Counts[action]))
	}
	return fmt.Sprintf("the bucket or a store has rulings of a moved relay, a copy or a trial, which this state lacks (%s): "+
		"list them with driftwood cluster rulings, and then run driftwood cluster accept-rulings %[2]s --yes "+
		"or driftwood cluster reject-rulings %[2]s --yes, on this node", strings.Join(counts, ", "), described.Name)
}

// splitAfter returns those of some sorted rulings up to a stamp, and the rest.
func splitAfter(rulings []model.Ruling, stamp model.RulingStamp) (through, rest []model.Ruling) {
	count := model.Count(rulings, func(r model.Ruling) bool { return r.Stamp.Compare(stamp) <= 0 })
	return rulings[:count], rulings[count:]
}

// questions puts the latest first, since a branch has the rulings of those from which it went on.
func (l *Leader) questions(branches otherBranches) (questions []question, _ error) {
	for _, id := range slices.Sorted(maps.Keys(branches)) {
		lacking, err := l.State.LackedRulings(branches[id])
		if err != nil {
			return nil, err
		}
		lastRejected, err := l.State.LastRejected(id)
		if err != nil {
			return nil, err
		}
		rejected, open := splitAfter(lacking, lastRejected)
		questions = append(questions, question{id, open, false}, question{id, rejected, true})
	}
	questions = slices.DeleteFunc(questions, question.decidesNothing)
	last := func(q question) model.RulingStamp { return q.rulings[len(q.rulings)-1].Stamp }
	slices.SortStableFunc(questions, func(a, b question) int { return last(b).Compare(last(a)) })
	return questions, nil
}

func (l *Leader) readQuestions(ctx context.Context) ([]question, error) {
	if summary := l.State.Summary(); summary.Archive == 0 && !summary.Setback.Archived {
		return nil, nil
	}
	branches, unread := l.readOtherBranches(ctx, nil, true)
	questions, err := l.questions(branches)
	if len(questions) == 0 { // else the stores' can be answered without the archive
		err = cmp.Or(err, unread)
	}
	return questions, err
}

// ListQuestions answers control.ListQuestions.
func (l *Leader) ListQuestions(ctx context.Context, _ *control.None) (*[]control.Question, error) {
	questions, err := l.readQuestions(ctx)
	described := make([]control.Question, len(questions))
	for i, q := range questions {
		described[i] = q.describe()
	}
	return &described, err
}

// AnswerQuestion answers control.AnswerQuestion.
func (l *Leader) AnswerQuestion(ctx context.Context, answer *control.Answer) (*control.None, error) {
	questions, err := l.readQuestions(ctx)
	if err != nil {
		return nil, err
	}
	for _, q := range questions {
		shown, _ := splitAfter(q.rulings, answer.Name.Last)
		switch {
		case q.branch != answer.Name.Branch || len(shown) == 0 || shown[len(shown)-1].Stamp != answer.Name.Last:
		case answer.Accept:
			found := slices.DeleteFunc(slices.Clone(shown), isStandIn)
			if err = moderation.ApplyRulings(ctx, l.Term, found, true); err == nil && len(found) < len(shown) && !q.rejected {
				_, err = l.Commit(ctx, &state.Command{Reject: &answer.Name}) // the missing ones
			}
			return &control.None{}, err
		case q.rejected:
			return &control.None{}, nil
		default:
			_, err = l.Commit(ctx, &state.Command{Reject: &answer.Name})
			return &control.None{}, err
		}
	}
	return nil, fmt.Errorf("%w: this relay lacks no rulings by that name: see driftwood cluster rulings", control.ErrNotFound)
}

// inquiry is one term's asking about the branches that there were at its first look. Another relay may go on adding to its own.
type inquiry struct {
	*Leader
	keepers     []string // the addresses of nodes that have answered, and may not be heard yet
	withArchive bool
	branches    otherBranches // nil until they have been read
}

func (l *Leader) mustAsk() bool {
	s := l.State.Summary()
	return s.Setback.Archived && s.Answered != s.Setback.Seq
}

// next returns the text of the next question. If there is none, in the archive either, it records that this setback needs no more.
func (n *inquiry) next(ctx context.Context) (text string, unread error) {
	branches := n.branches
	if branches == nil {
		branches, unread = n.readOtherBranches(ctx, n.keepers, n.withArchive)
	}
	questions, err := n.questions(branches)
	if err != nil {
		return "", err
	}
	questions = slices.DeleteFunc(questions, func(q question) bool { return q.rejected })
	mayBePutBack := slices.ContainsFunc(questions, func(q question) bool { return slices.ContainsFunc(q.rulings, isStandIn) })
	if unread == nil && !mayBePutBack {
		n.branches = branches
	}
	if len(questions) > 0 {
		return questions[0].text(), nil
	} else if unread != nil || !n.withArchive {
		return "", unread
	}
	_, err = n.Commit(ctx, &state.Command{Answered: n.State.Summary().Setback.Seq})
	return "", err
}

// awaitAnswers comes before a state that has gone back serves. No skip stands in for an answer.
func (l *Leader) awaitAnswers(withArchive bool, keepers []string) error {
	if !l.mustAsk() {
		return nil
	}
	l.Asking.Store(l)
	defer l.AwaitCalls()
	defer l.Asking.Store(nil)
	asking := &inquiry{Leader: l, keepers: keepers, withArchive: withArchive}
	_, err := l.Holds.Until(l.Ctx, func(ctx context.Context) hold.Wait {
		if l.Holds.Shown() != nil {
			wait.Sleep(ctx, archiveRetry)
		}
		text, err := asking.next(ctx)
		if err != nil {
			return hold.Wait{Name: waitForRulings.Name, For: "the rulings of moved relays and copies cannot be read: " + err.Error(), SkipIf: waitForRulings.SkipIf}
		}
		return hold.Wait{For: text}
	})
	return err
}

// AskLate returns a task for a state that has gone back, and has begun to serve without its archive, or without some store.
// It looks at the nodes' files again whenever others are heard, since a store may return at any time.
func (l *Leader) AskLate() leading.Task {
	asking := &inquiry{Leader: l}
	var heard []string
	var looked time.Time
	settled := false
	return func() error {
		if !l.State.Summary().Setback.Archived {
			return nil
		} else if now := l.heardAddrs(); !slices.Equal(now, heard) {
			heard, asking.branches, settled = now, nil, false
		}
		if settled || time.Since(looked) < branchesRetry {
			return nil
		}
		asking.withArchive = l.mustAsk()
		text, err := asking.next(l.Ctx)
		if err != nil {
			text = "rulings of a moved relay may be undone, since " + err.Error()
		}
		if settled = text == ""; err != nil || asking.branches == nil { // they are read again
			looked = time.Now()
		}
		l.question.Store(&text)
		return nil
	}
}

// Warning is "" unless a leader that serves has a question.
func (l *Leader) Warning() string {
	if text := l.question.Load(); text != nil {
		return *text
	}
	return ""
}
