# The known issues are sentences, not rows

`tests/test_known_issue_list.py` read the README's table, which had a row with each bug's name. That table took two thirds of the README, and is now a list of plain sentences with links. So the test could not stay as it was.

| it demanded | it demands |
|---|---|
| The rows' names are just the marked ones, each once. | The same of the pages that are linked above "Without a test". |
| Each row links to the page of its name, which exists. | The name is taken from the link, and the page must exist. Each entry there must have such a link. |
| Nothing of the lines below the table. | Their pages must exist too. |
| Nothing of a page that is not listed. | A page that says **Open** must be listed. |

The check of Rust's marks is unchanged. The new test failed with a link dropped, doubled, misspelt or moved under "Without a test", with a bug that has no mark moved above that, with an entry that has no link, and with an unlisted open page.

Each row's conditions and remedy are now at the top of its bug's page.

**Review,** by a model that did not write it, from reading: it is as strict. The listed and the marked names are still compared as sorted lists, so a bug that is missing or doubled fails, and two demands are new.
