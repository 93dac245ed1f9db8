# page-find-denies: Find denied trades that the page listed

Found by the review of 0856bba, in a browser. They had come from the command line or a venue.

- **Cause.** It knew only the gateway's own references.
- **Fix.** It goes on to the references and trade ids in the page's lists.
- **Cost.** None.
- **Test.** `TestTheGatewaysPageShowsThePresent`.
