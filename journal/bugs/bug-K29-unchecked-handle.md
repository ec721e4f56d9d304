# K29: `explain` took a handle's word for its account

**Found by** a model-run review of the known bugs.

**How it showed.** A name whose DNS record gave another's DID was explained as that account, with the buttons to take it down or redact it.

**Cause.** Only the way from the handle to the DID was followed. The protocol needs the document to claim the handle too.

**Fix.** The node fetches the document, and takes the handle only if that is the first which it claims. Otherwise the error names the DID and says what is wrong. A bare name that fails is explained as a host.

**Cost.** One request. While the directory is away, an operator must give the DID, which the error shows.

**Tests.** `TestExplainTakesAHandleForItsAccount` (api) and `TestAHandleIsTheFirstThatTheAccountsOwnDocumentClaims` (outside/directory).
