# Changing tokens and the certificate

Changing the write token dropped 76,084 samples: there was one token, it changed at a restart, and a sender discards a batch on 401.

| option | verdict |
|---|---|
| Commas in `--write-token` | Rejected. It would split a token that has a comma today, and still need a restart. |
| Tokens as a setting of the cluster | Rejected. Secrets would lie in Raft's log, and a member could not guard its port before it had joined. |
| Reload on SIGHUP | Rejected. Kubernetes and certificate renewers replace files and send no signal, and `up` has many processes to tell. |
| Watch with inotify | Rejected. It loses a file that is replaced through a link, as mounted secrets are. |
| Read the files every second | Kept. It shares a wake-up that the process has anyway. |

Polling alone leaves a second in which a sender that was given the new token together with the members gets 401. So an unknown token makes
the member read the file before it refuses. That costs a stranger's request one read of a small file.

A change counts only once two reads agree. Otherwise a file caught half written would revoke tokens, and a certificate replaced a moment
before its key would raise an alarm. An empty token file is broken, never "no tokens", which would open every route.
