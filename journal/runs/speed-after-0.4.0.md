# Speed after 0.4.0, among 100

**The question.** What do the changes since 0.4.0 gain together, beside that release on the same machines: in calm, in surges, with 33 killed or lying, at a handover with a third down, and near the highest rate? And where does the time go now?
