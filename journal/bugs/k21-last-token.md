# Removing the last token revoked nothing

**Found by** the model that listed the documents' promises.

**How it showed.** With the file's only token commented out, that token went on working.

**Cause.** A file with no token counted as broken, and a broken file keeps what the member had.

**Fix.** A file of comments alone is valid, and has no tokens. The routes stay guarded.

**Not changed.** A missing, empty or malformed file still keeps the old tokens, and sets `tidemark_credentials_broken`. That is a promise of its own: a file looks so while it is replaced, and
Prometheus drops every batch that gets 401.

**Test.** `TestARemovedTokenStopsWorking`. The fix costs nothing.
