# A login page passed for an answer of S3

**Found by** a model that looked for the mistakes of redirected alerts in the S3 client.

**How it showed.** After a 307 to a page of HTML, a listing succeeded and was empty. This was seen only with a mock.

**Cause.** The SDK follows a 307 or a 308 anywhere, and takes a page with no keys for an empty listing.

**Fix.** A reply from a page with another name is an error. A redirect to the same key on another host still works.

**Test.** `TestNoRequestSucceedsByARedirectToAnotherPage`.
