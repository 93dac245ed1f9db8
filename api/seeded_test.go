package api

import _ "korvane.example/korvane/test/seeded"
