# Verdicts on the last leads about the change log

| Lead | Verdict |
|---|---|
| After restores from copies, `resume` refuses for "a caller without a change log" | Shown in two ways. [One is fixed, and one is open](bugs/resume-registers-log-late.md) |
| A `resume` by 0.3.0 logs no counter floor | Shown with the commands of 0.3.0: after the rollback, the status of `1bf1886` exited with 0, and now with 5. [Fixed](bugs/rollback-before-resume-is-not-reported.md) |
| A status that registers its log stalls at etcd's quota | Not shown. With a quota of 1 MiB, its alarm raised and one of three nodes paused, the status of `1bf1886` exited with 1 after 16 s, with no error from a registration. Commits can also begin to fail during a status, so it now registers last and only warns (`test_status_checks_every_federation_while_registrations_fail`) |
| A clock over 90 days ahead unlists all other logs | Shown and [fixed](bugs/clock-ahead-unlists-logs.md) |
| `resume` ignores the logs and the settings in the entry of a suspended federation | Shown and [fixed](bugs/resume-ignores-logs-seen-in-suspension.md) |
| The status of a suspended federation registers no log | Shown and [open](bugs/resume-ignores-logs-seen-in-suspension.md) |

The reproduction of the move that never ends under load exceeded its 100 s in two of three runs after these fixes, and in neither of two runs of `1bf1886`, on three cores of an overloaded machine. The copy was about as fast as the uploads. The fixes change neither the copy nor its backlog rule; the difference was not traced.
