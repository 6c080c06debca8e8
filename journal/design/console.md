# The console's stale state

One loop refreshed all panels and waited for every response. When the console's own node hung, no request ended, so the page
stayed green. When a request failed, the old map stayed under the error.

| Option | Outcome |
|---|---|
| A timeout on each request | Misses a hidden tab and a sleeping computer, which send no requests |
| Grey out the last state | Each view must remember to do so, and its text still says "ready" |
| **Values expire** | Chosen. Each panel has its own poller, whose value becomes null on an error, or 6 s after its request began |

The age counts from the request's start, so a response that a paused node sends late is discarded. The limit allows two
consecutive health requests that each wait 2.5 s for a peer.

In Chromium, with nine nodes on a busy machine, the status became unknown 4.4 s after SIGSTOP and 0.8 s after SIGKILL (one run each).
