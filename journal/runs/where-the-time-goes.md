# Where the time goes, among 100

**The question.** Which phase holds a transfer, on which machines, and are those machines busy or waiting: in calm, with 33 killed, with 33 lying, and past the highest rate?
One machine cannot say. It holds about ten validators at the peak's load, and has neither the tail of 100 machines nor their traffic of claims and votes. So the smallest network that answers it is the full one.
