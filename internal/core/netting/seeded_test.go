package netting

import _ "korvane.example/korvane/test/seeded"
