package state

import "testing"

func TestTimelyCommitsOfAnAccountWithNoLogNeedNoSecondHead(t *testing.T) {
	r := lookedUpWithNoLog(t)
	r.submit(r.commit(alice, minute(0), minute(1)))
	r.check(minute(1))
	r.feed()
	r.now = minute(20).Time()
	second, third := r.commit(alice, minute(1), minute(11)), r.commit(alice, minute(11), minute(12))
	r.submit(second, third)
	r.expect(label(second), label(third))
}
