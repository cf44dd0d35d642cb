# An account's name shadows another's id, and smaller wrong answers about accounts

**Found by** reading, during an independent test of accounts.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `kenvat account disable 16777250` disables the account with that name, not the one with that id. | `find_account` preferred the name. | It fails if the text selects two accounts. | `name_that_is_the_id_of_another_account_selects_neither` |
| A deleted account's home blames a rotation. | A deletion retires the home in the same way. | The error names the deletion. | `home_of_a_deleted_account_names_the_deletion` |
| The event of a token that revokes itself has no label. | The label was read after the method. | It is read before. | `event_of_a_token_that_revokes_itself_has_its_label` |
| An unknown method of an escrow's inspection facet leaves a permanent event. | Every method that was not a known read had one. | Only `refund_offer` has. | `unknown_method_of_an_escrow_leaves_no_event` |
| An `upload` is never answered if its account is deleted during the validation. | The account's record was read before the answer. | The answer comes first. | None: the harness validates a module before a deletion can end. |
