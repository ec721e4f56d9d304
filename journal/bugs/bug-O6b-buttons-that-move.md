# O6b: the dashboard moved its buttons under the pointer

**Found by** `TestDashboardModeratesAccounts`, which failed now and then on a busy machine.

**How it showed.** A click opened no form. For a while the test clicked again, which hid the bug.

**Cause.** Each list has its own request, and took the height of its answer. So every answer that added a row moved all the buttons below it: 65 pixels on a relay with one host. The page held still during a press, but not between the aim and the press. The form for limits moved in the same way, when it learnt the present ones.

**Fix.** Lists have a fixed height, and the form keeps room for its late line. The problems, the figures and the nodes still grow; the browser then scrolls to match, since it is now told to anchor on parts that are never redrawn. The tests click once.

**What was not built.** To hold the page while the pointer is on a button would freeze it whenever the pointer rests there.

**Cost.** A small relay's page has empty space. Rows still move within a list; a form names its subject before anything is done.

**Test.** `TestDashboardMovesNoButtonAsAnswersCome` (test/interop) holds the answers back, and fails without the fix.
