package search

import _ "korvane.example/korvane/test/seeded"
